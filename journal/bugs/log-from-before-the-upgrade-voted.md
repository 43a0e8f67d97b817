# A shard that was restored from a copy made before the upgrade still voted

**Found by** a model tester of the fix for [restored logs](restored-log-voted.md).

**How it showed.** A server's `shard-0/` returned to a copy of data directory 4, while the only other server with the latest steps was
down. Served steps were computed again with other results.

**Cause.** A log that had never had an `END` file was trusted at any start, although only the upgrade can meet one legitimately.

**Fix.** The upgrade gives each log an `END` file that makes the next opening trust it, and only then changes `FORMAT`. From then on, a
log without that file always retires its Raft id. A missing or damaged `FORMAT` is no upgrade.

**Rejected.** Trusting no older log would make an upgrade wait for every server. A flag in memory would do that after a crash during the
upgrade.

**Limit.** The older format has no evidence of a restore that precedes the first start of the new release.

**Cost.** Three syncs for each replica, once.

**Test.** `TestOpen_TrustsALogWithoutAnEndFileOnlyDuringTheUpgrade`.
