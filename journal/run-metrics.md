# Metrics for each run

Prometheus could see slots and elections, but not that a run had paused. A paused run is the most expensive silent failure of a long job.

## Who reports a run

| Option | Failover | Deleted run | Cost |
| --- | --- | --- | --- |
| Labeled metrics that the scheduling loop updates | Series move to another instance | Each label set needs an explicit removal | Atomic operations for each call |
| The coordinator builds them in a scrape | Series move; a coordinator that is not yet a target hides every run | Ends by itself | One status read for each run |
| **Every server builds them in a scrape** | The same series, with an ordinary counter reset | Ends by itself | One status read for each run and server |

Only the last was built. Its price is that queries must use `max` over servers. `bench` samples every server each second, so it asks for
`runs=false`.

The dispatcher counts outcomes and latency in plain arrays. Bucket bounds are powers of two, so the index is one `bits.Len64`.
`BenchmarkCountReport` took 4.9 ns a report on a loaded machine, loop included: 0.15% of the scheduling goroutine at 300,000 calls/s.
Session goroutines could count instead, but a report does not name its run.

Endpoints are summed, not labeled. A loopback URL is another endpoint on each of 1,000 machines.

## Alerts

`stalled_seconds` restarts with the coordinator, so repeated failovers would hide a stall. The rule watches the replicated count of saved
steps. Run alerts go quiet when no server can read the runs, so `OutstepRunsUnreadable` covers that case.

conda-forge's `prometheus` 2.34 has no promtool. Building it from its Go module (v0.316.0) took 12 CPU-minutes. CI unpacks Debian's 2.42.
The rule tests pass with both.
