# `cluster recover` on a copy of a cluster removed servers from the original

A model tester of recovery copied three of five directories to new addresses, and recovered the copy without the other two. The copy had
the cluster's id and dialed the map's addresses, so the original's two servers adopted its map and exited for good.

A server whose `--peers` has every member that it names at a new address now dials no address that only the map has, unless that server
contacts it. A recovery in that state at first also marked those servers as getting no removal notice. A new cluster id for a copy was rejected without
a trial: a move of all servers looks the same, and their workers would refuse it.

Cost: servers that move together, and name only each other, wait until another member is given a new address. A copy whose `--peers` names
a server of the original still reaches it. Tests: `TestARelocatedRecoveryStopsARemovedServerOnlyWithoutTheOriginals`, and for the converse
`TestAMovedServerContactsTheMembersThatItsPeersOmit`.

## A server that was added to the copy

Another model tester named the lost server at a new address in the copy's `--peers`. The map kept the original's address, to which a
server that was added later sent its removal notice. The last section has the fix. Independently, a server
ignores a notice from a node id that it hears at another address. Test: `TestAServerThatWasAddedToACopyCannotRemoveOneOfTheOriginal`.

## A copy of a grown cluster

The same tester's copy served the original's records. Once a server outside its `--peers` had contacted it, it dialed that server at the
map's address. It now uses the reported one. Reading found a second gap: a copy that got a leader stored its new addresses, no longer
looked like a copy, and dialed the members that had not been copied. That map now clears their addresses, until they report or
`cluster add` names one. Test: `TestACopyOfAGrownClusterDialsOnlyReportedAddressesEvenOnceItHasALeader`.

## Moved survivors

Withholding the notices was a regression, which the same tester found: after a recovery on disks that had really moved, a removed
majority that booted again was never stopped. The sender cannot tell a move from a copy, but the recipient often can. So the notices are
sent again, marked as uncertain. The recipient never adopts such a map. It stores the survivors' ids, and answers 503 until it hears
one of them in its own cluster, which proves a copy. At first that refusal expired with the notices, and the next tester had the old
history served 10 s after the survivors stopped.

A flag with which the operator tells the two apart was rejected, because the documented command must keep working. Cost: an original that
starts without any of the copied servers and is reached by a recovered copy with its token, refuses requests until one of them starts.

## A founder whose peers were replaced

That tester also copied a founder whose `--peers` named only itself and removed servers, so it did not count as relocated. Removed servers
at new addresses now count. A server also refuses a report whose relocated recovery has removed a server that is up. Tests:
`TestACopyOfAFounderWhosePeersWereRemovedDialsNoOriginal`, `TestARelocatedRecoveryOfARunningServerIsRefusedInAReportToo`.

A member whose address had been cleared got no notice after its decommission, as the same tester showed. It now gets the uncertain kind,
at the address that it last reported. Test: `TestAServerWhoseAddressWasClearedStillGetsItsRemovalNotice`.

## Removed servers did not exit

The uncertain notice was itself a regression: a removed server answered 503 forever, where it used to exit. It now exits with status 1 once
notices have arrived for 5 s and it has heard no survivor. Its directory stays usable. Cost: such a server of an original needs a
restart if all copied servers were down meanwhile. Test: `TestAServerThatMovedSurvivorsRemovedExitsButCanStartAgain`.
