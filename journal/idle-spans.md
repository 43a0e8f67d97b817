# Storing idle steps and deltas

In a town with nights and walks, 89% of the steps are idle, and `private` grows to 200 KB. With one whole record a step, 10^8 steps
were estimated at 490 GiB a replica. Reads also relied on every (step, agent) having a key, and one agent's history took a full scan.

Unless noted, figures are from `BenchmarkIdleRun` in `internal/storage/store`: one store with a third of a server's memtables, 11% calls,
prose values, shuffled agents, `GOMAXPROCS=8`, tmpfs, and an empty block cache for each kind of read. The 32-core machine had a load
average of about 50, so sizes are exact, CPU times are inflated, and elapsed times vary twofold. No read touched a real disk.

## One key a span

Applying a key costs about 3 µs, four fifths of it in Pebble's skiplist, so the number of keys decides the cost. With 83,000 agents (a twelfth of
a million), 100 steps and 300 B records, three runs each:

| Spans | Applied steps/s | CPU µs a step, with flushes and compactions | Stored B a step | Feed of 64 stored steps |
| --- | --- | --- | --- | --- |
| 1 step, as if each idle step were a record | 301,000 to 306,000 | 5.8 to 5.9 | 33.5 | 2.0 to 2.5 s |
| 1 to 4 steps | 570,000 to 579,000 | 3.4 to 3.5 | 27.3 | 1.4 to 1.6 s |
| Whole periods of 8 steps | 1,134,000 to 1,295,000 | 1.6 to 1.7 | 21.7 | 0.8 to 1.0 s |

A million steps/s on 12 shards needs 83,000 from each, so even the first row suffices.

The span's length is in its key. Recovering clocks and counting a rewind's idle steps then read no value, and a scan in stored form
copies most spans without decoding them. A span never crosses a multiple of 32, which bounds the search for the span of a step.

## Key order

`BenchmarkKeyLayout` in commit 9ed7183 wrote the same records under two orders, and sought each key: 20,000 agents, 320 steps, CPU time, three runs.

| Order | Writing, µs a step | One agent's steps | All agents at one step |
| --- | --- | --- | --- |
| **Step, agent** | 3.3 to 3.4 | 71 to 96 ms | 20 to 26 ms |
| Block of 32 steps, agent, step | 3.6 to 3.8 | 6 to 7 ms | 68 to 93 ms |

The second order reads one agent 12 times faster, and a snapshot almost 4 times slower. Every bulk reader needs step order, so it would
also have to transpose whole blocks, and released stores would need a second read path. We kept the first. A scan of selected agents skips
the steps that a span covers and reads six segments in parallel: one agent's 5,000 steps among 6,667 agents, a third of 10^8 steps,
took 75 ms, including resolving and checking 500 MB of values.

## Other options

Same workload as the second row above, three runs each.

| Change | CPU µs a step | Other effects | Kept |
| --- | --- | --- | --- |
| None | 3.8 | 511,000 to 522,000 steps/s | |
| Sort each batch by key | 3.4 to 3.5 | 570,000 to 579,000 steps/s | Yes |
| Sorted, and Snappy for key blocks | 3.1 to 3.3 | 5% more space. With 200 KB values, 3% less CPU and no faster reads. | No |
| Sorted, and compact level 0 at 8 sublevels instead of 4 | 3.1 to 3.2 | Point reads 0.22 ms instead of 0.19 | No |
| Sorted, and at 16 | 2.3, partly by deferring work past the end | Point reads 0.46 ms | No |

We expected much more from sorting. But Pebble reuses its last position only if the next key falls into the same gap, and otherwise
searches from the top, so sorting merely keeps the upper levels in the CPU cache.

We did not build **merging an agent's spans in memory** until its period or block ends. It needs a second durable log of the open spans,
and every reader must consult memory too. Its gain is at most that of the third row over the second. A local cluster running
`million-daily.yaml` scaled to 10,000 agents saved 734,000 spans, half of them of one step, and 286,000 calls: 0.35 keys a step, which lies
between those two rows. All its processes together took 37 µs of CPU a step, so about 1 µs on each replica is not where the time goes.

## References that cannot dangle

Checking a span or delta against its agent's previous record would need either a read in `Apply` or state for each agent, which every
replica must then recover from values. Instead, a reference means "the value as of that step", and validation only requires it to point backward within
the run. The reader finds whatever covers that step and follows its reference in turn, so every walk ends at a stored value. What
remains is a well-formed delta that does not fit its base. Its digest reveals that, and only that read fails. Stopping the server would not
help, since every replica has the same bytes.

A first version also refused chains above the depth limit. After a rollback a worker can undercount the depth, so that could have made
saved data unreadable.

## Size and point reads

| Workload | Stored B a step | Point read, p50 and p99 |
| --- | --- | --- |
| 6,667 agents, 5,000 steps, `private` to 200 KB, a whole value after 88 deltas | 80 | 5.8 ms, 17 ms |
| 200 agents, 100 calls each, `private` to 108 KB | 100 | 0.3 ms, 5.5 ms |
| `daily.yaml` on a local cluster, scaled to 100 agents, of whose steps 8% called | 48 | |

One run each. A chain's pieces lie in different steps, so in a large run each loads a key block and a value block. The backup of the last run
had 22.0 MB, against 24.0 MB in the store. For runs without idle steps, three pairs of `BenchmarkRun` before and after gave 6.4 to 6.9 and
6.2 to 6.7 µs a written record, 1.8 to 2.0 and 1.9 to 2.0 µs a scanned one, and 1.1 to 1.3 and 1.3 to 1.4 µs a record of the feed.

### Prefetching a chain

The first row misses 10 ms. In its profile, 85% of the time loads blocks, two thirds of that for values, and 65% is Zstandard alone. The loads
were serial, because a delta names only its predecessor. But a reference can be followed from any step, so four goroutines now walk older ranges of
32 steps and leave their blocks in the cache. The table has the first workload, with three alternating runs of 300 reads in each series, at load
averages of 45 to 85. Only rows of one series are comparable.

| Series | Read | p50, ms | p99, ms | Cost |
| --- | --- | --- | --- | --- |
| 1 | Serial | 5.9 to 6.1 | 18 to 26 | |
| 1 | **Prefetch** | 2.6 to 3.6 | 9.1 to 12 | 34 to 46% more CPU a read |
| 2 | Prefetch | 2.7 to 3.4 | 8.2 to 20 | |
| 2 | Prefetch with 7 goroutines | 2.7 to 3.5 | 12 to 19 | |
| 3 | Serial, on one core | 7.7 to 8.7 | 31 to 37 | |
| 3 | The same with 8 KiB blocks instead of 32 | 4.1 to 4.2 | 14 to 16 | 3% more space; 5.5 instead of 4.3 µs of CPU a written step, in one run each |
| 3 | Prefetch | 4.4 to 5.1 | 16 to 18 | |
| 3 | Prefetch and 8 KiB blocks | 3.2 to 3.5 | 9.9 to 11 | |

Smaller blocks gain about as much as the prefetch, but every write pays for them, so they were not kept. The prefetch takes its goroutines from the scans'
read-ahead budget, so a busy server reads serially. In the 200-agent town, whose blocks are soon cached, it raises p50 from 0.24 to 0.33 ms
to 0.43 to 0.47 ms, and lowers p99 from 4.5 to 5.3 ms to 2.6 to 4.5 ms.

At 4211a44, one run of the first workload on 8 cores of a lightly loaded machine, with the store on a disk, read a point in 2.8 ms (p99 7.3 ms),
one agent in 78 ms and a snapshot in 2.1 s. It applied 814,000 steps/s, and stored 80 B a step.

## Backups

A span arrives with its first step, but whether its later steps are in the cut depends on calls that arrive afterwards. Expanding the spans
above `min_step` would add up to 64 records an agent, and holding back the calls up to 64 MiB an agent. So the file has the whole span, and
the reader, which repeats the cut anyway, shortens it.

## What the tests found

The property test, whose model keeps every step resolved, found two bugs before they were committed. The rest of a span after a scan's first
step got the whole remaining path. And a resumed feed, jumping to the next stored key, passed agents whose first missing step lay inside a span.
The tests also fail on each of four planted bugs: recovering clocks without looking back, a rewind that misses the spans of its own batch, a
rewind that keeps the longer key, and a backup cut that never ends inside a span.
