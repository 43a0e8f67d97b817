# A server restart turned a fork's reuse into calls

**Found by** a model tester of forking workflows, with 24 shards and repeated restarts.

**Symptom.** An unedited fork of a paused origin made calls, and diverged for good. Nothing was logged.

**Cause.** The matcher read each shard's lineage once. If one shard answered before its reopening and another after listing it, the origin
seemed inconsistent, and every lookup of the batch was a final miss.

**Fix.** The matcher uses the readers' rule, now `query.CompareLineages`: a disagreement counts only if two readings are equal. It logs when an
origin becomes unusable. The only cost is that second reading.

**Test.** `TestOnlyALastingDisagreementOfTheShardsIsAMiss`.
