# Reading the Raft log off the protocol's goroutine

## Problem

etcd's Raft calls `Storage.Entries` synchronously. Entries older than the cache were read from the disk there, on the goroutine
that also sends heartbeats. With one such read stalled for a lagging follower, the healthy follower lost its leader after 1 s.

## Options

| Option | Result |
| --- | --- |
| Return an error until a background read has filled the cache | Ruled out from the source: `ErrCompacted` sends a snapshot, and any other error panics. |
| Return no entries until then | Outside the contract, which promises at least one. A campaign's scan of unapplied entries panics on it. |
| Hold a follower's responses until the entries that they ask for are cached | Not built. A proposal also triggers appends, and the core would have to predict Raft's next index. |
| Cache the whole retained log | Not built. It trades the time that a follower may be away for memory. |
| **Give Raft placeholders, and load the data where entries leave it** | Chosen. |

Raft uses only an entry's index, term, type and size, which are in memory. A placeholder's data is a slice of one shared zero buffer, so flow
control counts the true bytes. The scan before a campaign, which used to read every unapplied entry, now reads nothing.

## Details that matter

- Later appends to the same follower queue behind the one being read. Otherwise they would overtake it and be rejected.
- A read can now overlap the truncation of its entries and the reuse of their segment. The checksum then fails, and the log
  reports corruption only if it still holds the entries.
- The first draft overwrote the placeholders in a task's slice. Raft measures that same slice again when the task is done, and a
  placeholder encodes 2 bytes longer, so its quota for applying would have leaked.
