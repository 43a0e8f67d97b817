# Timing against the second release

Scrubbing, second copies of files and the new admission controller were allowed to cost 3% of the highest rate, and 1% on the main job.
Each table alternates eff135c with a later commit on one otherwise idle virtual machine of 32 AMD EPYC cores. The host has other tenants, so compare
only within a column. Every record equaled lockstep, and no call was repeated.

## The highest rate

`outstep bench examples/town.yaml --steps 120 --time-scale 0 --workers 8 --slots 256`, as thousands of steps a second / server CPU in µs a step.
In a quiet pair, marked *, each run's virtual CPUs waited under 3 s in total for the host. In the others, they waited for up to 182 s.

| Commit | 1 | 2 | 3 | 4 | 5* | 6* |
| --- | --- | --- | --- | --- | --- | --- |
| eff135c | 121.3 / 43.4 | 124.3 / 38.1 | 118.9 / 39.4 | 102.8 / 44.6 | 126.8 / 37.5 | 125.3 / 38.4 |
| e1ae3e0 | 118.7 / 43.3 | 120.0 / 42.1 | 97.0 / 49.5 | 106.0 / 46.4 | 124.5 / 40.7 | 126.9 / 40.6 |

The median rate was 2.8% lower, and the median CPU time 10% higher. Simultaneous profiles of the servers, on a loaded machine, had 7,750 and 8,581
samples. Insertions into Pebble's memtable had grown from 411 to 893, and the scrubber had 149. Our first guess was unsorted keys, which was wrong.
Without the write buffer (14fce8b), batches were still sorted, but too sparse for that to help.

We tried to recover the time without the buffer. These runs had 30 steps under changing load, so the figure is the servers' CPU time divided by the workers'.

| Variant | Ratio |
| --- | --- |
| eff135c | 0.395, 0.398, 0.431 |
| 76196ab | 0.449, 0.452, 0.455 |
| With memtables of 16 MiB instead of 64 | 0.479, 0.472, 0.482 |
| With followers that sleep 10 ms after each apply | 0.418, 0.436, 0.441 |
| The same with 40 ms | 0.426, 0.429, 0.462 |

The sleep recovers under half, and delays reads from followers. So 03ac1c1 restored the buffer. A review of every reader then found that
`MayHaveRuns` missed a run whose creation was still buffered, which b75a4d6 fixed.

| Commit | 1 | 2 | 3 | 4* | 5* | 6* |
| --- | --- | --- | --- | --- | --- | --- |
| eff135c | 90.8 / 48.2 | 105.9 / 40.7 | 119.1 / 38.5 | 130.3 / 36.6 | 132.6 / 36.3 | 140.7 / 34.1 |
| b75a4d6 | 90.5 / 44.4 | 106.9 / 42.0 | 124.0 / 38.8 | 128.3 / 38.1 | 132.6 / 37.1 | 139.2 / 35.5 |

In the quiet pairs, the rate is now 0% to 1.5% lower, with 2% to 4% more server CPU instead of 6% to 9%. The largest server has about 40 MiB more.

After further changes to the admission controller, the median rate was 1.8% lower, and the median CPU time 4% higher:

| Commit | 1 | 2 | 3* | 4* |
| --- | --- | --- | --- | --- |
| eff135c | 116.4 / 44.2 | 119.1 / 39.3 | 125.7 / 38.1 | 128.2 / 37.9 |
| 7d4c2b4 | 117.4 / 40.5 | 116.5 / 41.1 | 123.1 / 39.8 | 129.0 / 38.7 |

## The main job

`outstep bench examples/festival.yaml --steps 40 --workers 100 --slots 40 --time-scale 0.25`, before the buffer was restored:

| Commit | Wall time, s | Server CPU, µs a step | Largest server, MiB |
| --- | --- | --- | --- |
| eff135c | 54.90, 54.72, 54.67 | 357, 327, 325 | 736, 548, 552 |
| 76196ab | 54.70, 54.75, 54.71 | 334, 342, 324 | 631, 634, 640 |

Both are 2.2x faster than shared lockstep, and 3.4x faster than pinned lockstep.

## All of `daily`

10^8 steps with 3 shards, 24 x 64 slots and no latency, on two clusters of seven 8-core machines. Every record equalled lockstep.

| Commit | Thousand steps/s | Server CPU, µs a step |
| --- | --- | --- |
| eff135c | 328, 295 | 30.8, 32.0 |
| dc17fd8, which limited instant responses | 283, 275 | 35.3, 36.3 |
| 6df6fe7 | **259, 277** | 37.3, 35.8 |

That is 21% and 6% slower, and **the cause is unknown**. The first fifth of the job, run again without a check, was about 8% slower on one cluster and
7% faster on the other. Its profiles show no single cost: compactions rose from 8.6% to 9.3% of the servers' time, receiving records
from 3.6% to 5.3%, and scrubbing takes 0.6%. The later steps, whose values are larger, were not profiled.

## The default tests

`go test ./...` on 2-core virtual machines took 515 s before the long tests were separated, and 226, 240 and 272 s at 4b46ccc.
Compiling the product and its dependencies from an empty cache takes another 125 s.
