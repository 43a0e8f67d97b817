# `cluster recover` on a copy of a cluster removed servers from the original

A model tester of recovery copied three of five directories to new addresses, and recovered the copy without the other two. The copy had
the cluster's id and dialed the map's addresses, so the original's two servers adopted its map and exited for good.

A server whose `--peers` has every member that it names at a new address now dials no address that only the map has, unless that server
contacts it. A recovery in that state also marks those servers as getting no removal notice. A new cluster id for a copy was rejected without
a trial: a move of all servers looks the same, and their workers would refuse it.

Cost: servers that move together, and name only each other, wait until another member is given a new address. A copy whose `--peers` names
a server of the original still reaches it. Tests: `TestACopyContactsNoServerOfTheOriginal`, and for the converse
`TestAMovedServerContactsTheMembersThatItsPeersOmit`.

## A server that was added to the copy

Another model tester named the lost server at a new address in the copy's `--peers`. The map kept the original's address, to which a
server that was added later sent its removal notice. A relocated recovery now stores the address from `--peers`. Independently, a server
ignores a notice from a node id that it hears at another address. Test: `TestARecoveredCopyKeepsNoAddressOfALostServerThatItsPeersName`.

## A copy of a grown cluster

The same tester's copy served the original's records. Once a server outside its `--peers` had contacted it, it dialed that server at the
map's address. It now uses the reported one. Reading found a second gap: a copy that got a leader stored its new addresses, no longer
looked like a copy, and dialed the members that had not been copied. That map now clears their addresses, until they report or
`cluster add` names one. Test: `TestACopyOfAGrownClusterDialsOnlyReportedAddressesEvenOnceItHasALeader`.
