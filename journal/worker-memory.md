# Bounding a worker's memory

## Problem

With 3,000 agents that all see each other and 16 KiB of `public`, one request has 48 MB. A worker encoded one for each of its 250 slots at
once, on one thread. It used 7.5 GiB, its heartbeats waited behind 250 runnable goroutines, and the sessions that timed out repeated calls.

## Options for requests

| Option | Outcome |
| --- | --- |
| Stream each body from the shared values | Not built. It bounds the worker's memory, but 250 uploads of 48 MB then share the link and all take 96 s at 1 Gbit/s, past `model.timeout`. The model service would have to buffer them too. So the bytes on the wire need a limit anyway, and with that, streaming only adds a second pass for the digest. |
| Count references to cached values, and limit the distinct bytes | Not built. Exact, but it is a second limit beside the one on requests, which already bounds the values: a request contains them. |
| Stop reading the session while the queue is full | Not built. Heartbeats and cancellations are behind the tasks in that stream. |
| **Reserve an upper bound before fetching, shrink it afterwards, release it once the request is written; return tasks that do not fit in the queue** | Chosen. It is a few counters in the pure call table, where `memory.go` derives that it cannot deadlock. |

Admitting two requests at a time removed what had hidden a small cache: hundreds of tasks used to share one fetch. So the cache now grows
to twice the largest input.

## Results

`go test ./test/memory -bench . -benchtime 1x`, with `OUTSTEP_BINARY` for each version. Cells are the largest worker's peak MiB, then the
repeated calls. The 32-core machine had a load average of 35 to 200, which affects the repeats, and times are omitted. Ranges are two runs, and
three in the last column.

| Workload | de8214a | Request and queue limits | Response and CPU limits too |
| --- | --- | --- | --- |
| `crowd_3000x16KiB` | 7,890; 186 | 404; 0 | 396-402; 0 |
| `crowd_1000x16KiB` | 3,504; 80 | 297; 0 | 281-283; 0 |
| `crowd_9000x1KiB` | 777; 0 | 442; 0 | 416-435; 0 |
| `prompts_500x1KiB` | 3,083-3,154; 2-103 | 2,545-4,563; 67-282 | 413-430; 0 |
| `records_2MiB` | 1,207; 0 | 1,136; 0 | 757-779; 0 |
| `responses_16MiB` | 5,060; 0 | 5,678; 0 | 471-501; 0 |

## Wrong guesses

- A limit on request bytes seemed to bound CPU work too. It does for `kind: http`. A prompt decodes every neighbor's `public` into maps, which
  take tens of times its bytes, so `prompts_500x1KiB` gained nothing until only one prompt for each thread was rendered at a time.
- A semaphore seemed enough for that. On one thread, work that is shorter than a time slice rarely finds it taken, so the goroutines stay in
  the run queue. With 250 jobs of 5 ms, another goroutine waited up to 300 ms, and 5 to 6 ms once each job yields after taking the semaphore
  (three runs each). The yield makes no difference in `prompts_500x1KiB`, whose jobs are longer.

## Long idle paths

Only prompts waited for a processor. Parsing a path of 100,000 moves takes tens of milliseconds too, and the response limit admits about 100
of them. Two workers with one thread and 256 slots each then lost their sessions and repeated 213, 352 and 444 calls of 400, 512 and 512.
With large responses parsed one at a time for each thread, the same three runs repeated none. Our first attempts had one worker and repeated
nothing: it lost its session too, but no other worker could take its calls.

The coordinator holds each agent's path, so paths also needed a limit on their total.

| Option | Outcome |
| --- | --- |
| Pause the run when the total is reached | The point would depend on the order of calls, and a resume could free nothing. |
| End long periods early | Changes the results silently. |
| An equal share of 2 GiB for each agent, checked by the worker (ee9d8da) | Removed. It refused legal responses, depending on the number of agents. |
| Read the rest of one path from its shard when it is needed | Not built. It adds a waiting state to the scoreboard, its regions and each standby. |
| **Hold a prefix of each path beyond 2 GiB, and load the run again before one ends** | Chosen. A load already reads the remaining moves, and an extension already restarts the coordinator. |

The price is a restart about every 500 steps while the limit is exceeded. 20,000 agents with 5,000 steps cannot exceed it. To check the mechanism,
we built it with a budget of 0, about 100 steps between loads and standbys for every run. 60 agents with random paths of up to 1,200 moves then gave
the same export after 1,500 steps as the normal build, with the same 709 calls. A fork with reuse and the check of a backup still hold whole paths.

## What is not bounded

- A response is paid for, so its limit gives way: after half of the remaining timeout, and a reservation lasts 2 s at most. While a shard is
  down, every slot therefore ends up holding a record.
- A recheck is never refused for lack of room, since that would lose its call. After a failover the queue can hold one input for each announced call.
- One input can have over 4 MiB, and only a whole message renews the worker's lease. Such a crowd needs about 20 Mbit/s to each worker.

## Cost

The commit with the pure call table, rechecks and these request limits raised a worker's CPU from 96.7, 97.4 and 104.7 µs a call to 99.3, 100.6
and 107.4 (`town`, no latency, 4 x 125 slots, three pairs side by side on the loaded machine). A later profile showed as much in growing the stack
of each task's new goroutine; see [worker-overhead.md](worker-overhead.md).
