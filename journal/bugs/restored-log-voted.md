# A replica whose files were restored from an older copy still voted

**Found by** a model tester of recovery.

**How it showed.** One server's `shard-0/` was restored, or its whole directory with `rsync` from a copy made since its last start. With
the other holder down, 150 of 186 served records changed.

**Cause.** Only the directory's marker revealed a copy, and neither restore touched it.

**Fix.** The log's [`END` file](truncated-log-voted.md) changes with every write, so a restore either leaves it ahead of the segments
or writes it. It holds its own inode, birth time and whether it has blocks beyond its end, which a new file and a truncating overwrite
change. The birth time of a companion directory reveals a hard link.

**Rejected.** Replacing the marker every few seconds misses a restore of one shard, and recent copies. The change time, which the marker
uses on limited file systems, is unknown until after the write that would have to record it.

**Limit.** An overwrite in place that frees no block, such as `dd conv=notrunc`, is a block-level rollback to the server.

**Cost.** 256 KiB for each replica. Two fault injectors had to stop truncating files, since neither a power loss nor a block-level
rollback frees those blocks.

**Tests.** `TestOpen_RetiresTheRaftIDOnlyOfARestoredLog`, and the fault cases `restored_shard_without_leader` and
`restored_log_without_leader`.
