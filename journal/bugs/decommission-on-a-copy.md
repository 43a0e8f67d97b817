# A decommission on a copy of a cluster removed a server of the original

**Found by** a model tester of recovery as a lead, and then shown on real processes.

**How it showed.** Two of three directories started at new addresses with their markers, as block-level copies do. Their `--peers` had the
third server at a new address too. A fourth was added and the third decommissioned. The original's third server then exited at every start.

**Cause.** The copy's first map cleared only the addresses that its `--peers` omitted. The added server took the original's address from
the map, and passed the copy's maps on to it.

**Fix.** That map clears the address of every server that has not reported.

**Cost.** After a move, workers do not learn the address of a server until it has started.

**Test.** `TestACopyWithALeaderKeepsNoAddressOfAServerThatItsPeersHaveElsewhere`.
