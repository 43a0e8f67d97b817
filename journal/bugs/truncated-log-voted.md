# A replica with a truncated or missing log segment still voted

**Found by** a model tester of the storage code.

**How it showed.** Servers 1 and 2 saved steps while 3 was down. The newest segment of 2 was cut, and 2 and 3 started first. 206 of 420
exported records were computed again with other results.

**Cause.** The only evidence of a log's length was in the segment itself, and the damage removed it.

**Fix.** Each log has an `END` file with the serial and Raft id of its last frame. It is synced after the frame and before anything is
acknowledged. A log that ends earlier, or whose `END` is lost, retires its Raft id. It then waits for a leader, or for all its peers.

| Option | Flaw |
| --- | --- |
| Record the newest segment's name and length when they change | Misses zeroed pages and an older copy of the file. |
| Write `END` without a sync, or sync it each second | Misses damage after a power loss. |
| Sync `END` concurrently with the frame | A torn write looks like damage, so a power loss with one server down needs an operator. |
| **Sync `END` after the frame** | A second sync for each write. |

The first version had only the serial. The simulation then restored a segment of an earlier replica of the same shard, whose serials
were higher, and whose Raft id returned with a part of its log.

**Cost.** Two consecutive syncs instead of one for each batch of writes, one file descriptor for each replica, and data directory 5.
An older log is [trusted only at the upgrade](log-from-before-the-upgrade-voted.md).

**Tests.** `TestOpen_RetiresTheRaftIDAfterAnyDamageToTheLastFrame`, the simulation's fault `damaged end of a log`, and the fault cases
`truncated_log_without_leader`, `zeroed_log_without_leader` and `random_log_damage`. `TestSave_IsAtomicAndDurableAcrossPowerLoss`
requires that no power loss retires a Raft id.

**Measured.** `outstep bench` on an idle machine of 32 cores, alternating 68348cc5 with d62d1bc6, which has this fix and many others:

| Scenario | Before | After |
| --- | --- | --- |
| `festival.yaml --steps 10 --time-scale 0.1` | 20.91, 20.92, 20.91 s | 20.89, 20.92, 20.94 s |
| `quickstart.yaml --time-scale 0` | 1.03, 1.09, 1.01 s | 1.17, 1.10, 1.19 s |
