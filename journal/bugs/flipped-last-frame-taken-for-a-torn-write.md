# A flipped bit in the last log frame was taken for a torn write

**Found by** a model tester of recovery.

**How it showed.** After a power loss and one flipped bit in a follower's last frame, that follower elected a lagging peer, and a served
record changed.

**Cause.** The mark that proved the last frame complete was never synced. The simulation tried each flip on a copy, and skipped it if the
log forgot its last write.

**Fix.** The synced [`END` file](truncated-log-voted.md) replaces the mark, and the simulation's exemption is gone.

**Rejected.** A checksum for each sector tells a flip from a tear, but not a zeroed sector from an unwritten one. Withholding the vote
after every bad tail would stop a majority that has only lost power.

**Cost.** That of the `END` file.

**Tests.** `TestOpen_RetiresTheRaftIDAfterAnyDamageToTheLastFrame`, and the simulation's fault `bit flip in a log`, which aims half of
its flips at the end of a file.
