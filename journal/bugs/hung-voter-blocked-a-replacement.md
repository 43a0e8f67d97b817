# A voter whose reads hung blocked the replacement of another

**Found by** a model tester of the [wait for a comparison before a copy](copy-discredited-correct-replica.md), which caused it.

**How it showed.** One follower was lost. The other still voted, but its reads hung or took 150 ms each. The intact leader refused every copy, so a
replacement, healing and a decommission each made no progress in 35 to 40 s. They had taken 3 to 7 s before.

**Cause.** The copy waited without a limit for a page from another voter.

**Fix.** The wait for live voters ends after 15 s. The same cases take 21 to 25 s. The copy is then not compared with them, which is a known issue.

**Still open.** A model reviewer of this fix found that an answer does not restart the 15 s. While a learner waits for a scrub, two short failures that far
apart therefore let it copy a store with a known mismatch. On real processes, two hangs of 6 s let a missing key reach every server in 4 of 4 runs, and
one hang in 0 of 4. No fix was tried. `TestRepair_AnAnswerOfTheVotersRestartsTheWaitForThem` is expected to fail.

**Test.** `TestRepair_NewReplicaStopsWaitingForLiveVotersThatSupplyNoPage`.
