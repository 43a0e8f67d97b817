# Offloading old steps: built, not adopted yet

**Problem.** Old runs fill the disks, and a run could not be larger than a server. The [archive](archive.md) has every step, but history is not
cold: a private value may date from step 0, a delta chain is 96 deep, and an idle step refers to the call before it.

**State.** Reverting "Withdraw --retain until its tests pass under the race detector" restores the code, its tests and its documents. Two things are open.
Five concurrent runs of its end-to-end tests under the race detector, and two of its fault case, did not end in 170 s on an overloaded machine. And in one
of those five, the 503 for a damaged object did not name it: `readShard` reports its last error, which can be that of its own deadline.

**Design.** Below an end step, a shard's records are only a cache of the archive.

| Option | Outcome |
| --- | --- |
| Answer old reads in `query`, from the archive's merge, with a snapshot of every 256th step | My first design, not built. It needs a second implementation of each read, and the snapshots add bytes. |
| Replace only the large values by references | Not built. It frees nothing with small records, and `Apply` would read every record. |
| Keep each step that has a source | Not built. 20,000 agents that rarely change their value could keep 20,000 steps. |
| Move the sources to a key prefix of their own | Not built. All of step 0 would pass through the log, and repairs would need a new kind of section. |
| Keep the last 64 steps of a completed run | Not built. Extensions would need no code, but a sweep of short runs would free nothing. |
| **Look a missing key up in the archive, and keep the sources in place** | One branch in the store's lookup. One command deletes, keeps and fetches back. |

Whole objects of 8 MiB were too coarse for reads: a step lies in up to 64 increments, which would not fit in the cache. So manifests list blocks.

The comparison before a deletion uses content, not history ids, so it also covers a bug in the archiver. It costs a second download of every object.

## What went wrong

- The command's precondition read the lowest clock before the clocks were loaded, so its result depended on a replica's cache. The store's model found that at once.
- `offloaded_step` was first the lowest among the shards. After an extension it then fell while another shard still needed the archive.
- With a missing mount, the leader would have archived to its own disk, and then deleted the steps. Most servers must now read the manifest.

## Measurements

`BenchmarkRetention` has 250 agents that rewrite 10 KB for 1,500 steps, on three servers and shards, with an increment every 2 s. One run each, both at once
on a 32-core machine, with the archive in a directory. The model's latency bounds the rate.

| | Archive only | `--retain 0s` |
| --- | --- | --- |
| Steps/s; during an outage of 10 s | 3,412; 3,766 | 3,401; 3,756 |
| One server's disk, MiB: peak up to step 1,200; at the end | 1,757; 2,121 | 417; 236 |
| A random point read | 1.7 ms | 3.4 ms |
| `verify` | 3.6 s | 4.3 s |
| One server's peak memory, MiB | 1,625 | 1,742 |

The archive took 3,600 MiB, far more than a store. These values are random hexadecimal digits, which the archive and a backup hardly compress.
A first attempt with 1,000 agents did not end in 290 s on an overloaded machine, and left no output.

## Faults

`go test ./test/faults -run TestOffloading -offload-all` repeats the matrix's cases with `--retain 0s`. I ran those for disks, logs, corruption and crashes for
13 minutes: 37 passed, 5 had not ended, and 3 failed because they look for a file or record that had been offloaded, so the flag omits them.

## Limits

- Messages, lives and inputs stay, so a run that consists of those still grows on the disks.
- One lost manifest makes every offloaded step of its run unreadable, and a leader that has cached it does not notice. A second copy of each would fix that.
- A point read follows a delta chain one block after another. On S3, a deep one can outlast the timeout, and succeeds only when it is repeated.
- A restore stages the whole run before any of it is offloaded again. It could adopt the chain instead, but a purge would then need reference counts.
- For an inconsistent run, the status counts the idle steps above an offloaded step wrongly.
