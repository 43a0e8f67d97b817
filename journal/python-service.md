# The Python service

The first release had users copy a file built on `http.server`. It spent 560 to 660 µs of CPU on an empty step, used one core, paid
again for every retry, and escaped non-ASCII text. A town served by it was often slower than a lockstep loop in one process.

All figures are from a shared 32-core machine with Python 3.11.7. Each table names its load average, because one step's CPU time
grew by about half from a quiet machine to a saturated one. Compare rows of one table only.

## The server

Calls a second of one process, from a Go client with 256 connections, in three alternating runs of 2 s at load 15. Each handler
decodes 190 bytes, runs an empty step in a task and can notice a disconnect.

| Server | Calls/s | Cores used |
| --- | --- | --- |
| aiohttp 3.14 low-level server, uvloop | 14,218, 11,806, 11,237 | 1.0 |
| aiohttp, the standard event loop | 9,589, 9,505, 8,922 | 1.0 |
| uvicorn 0.59, httptools, uvloop | 14,588, 10,750, 10,559 | 1.0 |
| granian 3.0, RSGI, uvloop | 26,914, 20,761, 23,006 | 1.5 |

On this table we first chose aiohttp (commit 093e45e). That was wrong: on an idle 8-core virtual machine, the package then reached 6,504
steps/s with `async def` and 5,852 and 6,126 with `def`, against a target of 8,000. The table charges uvicorn for a task that waits for the
disconnect, and its requests are unrealistically small. CPU µs a step of bare handlers under `outstep run` with 1,000 slots, in two
simultaneous runs at load 115, where only granian has that task:

| aiohttp | uvicorn | granian | A minimal protocol on httptools |
| --- | --- | --- | --- |
| 86, 86 | 65, 66 | 53, 53, of which 19 in the Python thread | 27, 29 |

Granian 3 needs Python 3.11 where the guide promised 3.10, calls its embedded server experimental, and binds its own socket, while
the sections below need ours. So the package uses uvicorn's protocol class, with a callback for the disconnect.

| Change | Effect by itself |
| --- | --- |
| Garbage collection threshold 20,000 instead of 700 | Collection took 0.89 s of 6 s and freed 95 objects. With a threshold of 50,000 none ran; at 20,000 it is 2 to 7% of a profile with 1,000 slots. |
| Run the step in the first attempt's task, and read a complete body without awaiting | 144 and 158 µs became 125 and 126 (`async def`); 165 and 186 became 154 and 155 (`def`); load 41 to 58 |

The first version let aiohttp cancel the handler on a disconnect, so each call needed its own task and a future. Now a disconnect is a callback.
Both rows were measured on aiohttp. The whole package, in one simultaneous run of 30,000 steps at load 22:

| Server | Step | CPU µs a step | Steps/s |
| --- | --- | --- | --- |
| uvicorn | `async def` | 88 | 8,588 |
| uvicorn | `def` | 141 | 5,573 |
| aiohttp | `def` | 164 | 5,008 |
| A minimal protocol on httptools | `def` | 81 | 9,121 |

Collection thresholds of 200,000 and 20,000 then gave 133 and 154 µs with `def`. The package uses 100,000, because garbage cycles wait that long.
The last row replaces only `_http.py`. We did not keep it: it lacks timeouts, flow control and error responses, which we would have to
maintain, and a step of the `daily` town costs 600 to 850 µs in all.

With the final code, the `empty` benchmark gave 10,127 steps/s with `async def` and 7,256 with `def` at load 26, and 7,696 and 6,011 at load 39.

## JSON

Microseconds for a `private` of 197 KB, at load 2:

| Value | Decode: json, msgspec, orjson | Encode: json, msgspec, orjson |
| --- | --- | --- |
| 2,000 strings | 135, 73, 82 | 546, 49, 10 |
| 2,000 objects | 716, 553, 551 | 1,156, 106, 61 |

We expected to use one fast library in both directions, but each silently changes values that steps could rely on:

| Value | json | msgspec 0.23 | orjson 3.13 |
| --- | --- | --- | --- |
| Decode 2^64 | Exact | Exact | **A float** |
| Decode a lone surrogate or `1e999` | Accepted | Error | Error |
| Encode NaN | Refused, by it or by the worker | **`null`** | **`null`** |
| Encode an `OrderedDict` after `move_to_end` | Its order | **Insertion order** | **Insertion order** |
| Encode a set | Error | **Hash order** | Error |
| Encode a lone surrogate, a `None` key or a subclass of `float` | Accepted | Error | Error |
| Encode 1e-05 | `1e-05` | `0.00001` | `0.00001` |

Decoding the output and comparing it would find the NaN, but took 810 µs for the objects and misses the order. So msgspec decodes, `json`
decodes only what msgspec refuses, and the C encoder of `json` encodes. That costs 1 ms of a 1 s call at 200 KB. In exchange, the village's
export has the same SHA-256 under the old file and the package.

## Joining a retry across processes

A worker closes its connection first and retries afterwards, on a connection that any process may have accepted.

| Option | Verdict |
| --- | --- |
| Hash the key to an owner, and forward the request | Not built: with N processes, (N-1)/N of all calls would pay for HTTP three times. |
| A table in the supervisor | Not built: a round trip before each call, through one core. |
| A POSIX record lock for each key | Two system calls a call. The kernel drops the claims of a dead process. Only a repeated key crosses processes, without its body. |

Canceling at the disconnect would leave nothing to join, so a call continues for 5 s, which is the dispatcher's longest backoff. A retry that
waits longer for a slot repeats the call, which is safe. With three processes and three worker kills, 1,675 attempts caused 1,600 invocations
for 1,600 steps. Joining has a hazard that the old file lacked: every retry would join a call that hangs. Hence `--max-join-age`, at half
of the default `retry_timeout`.

## Processes

Old programs call `serve_steps` with lambdas and without a main guard, which rules out multiprocessing's spawn. A fork loses background
threads and shares pooled connections, on which two steps could read each other's replies. So each child executes the command line again.
A replacement for a crashed child could then load edited code into a running service, and is refused if a source file has changed.
The default stays one process, because a program may rely on a global semaphore, or load a model that fits in memory once.

## 20,000 concurrent calls

With one listening socket, 20,000 `def` calls in four processes were invoked once each, but outstep counted 20,089 calls in one of two runs.
Linux caps a backlog at 4,096, starting threads slows accepting, and the other run had 20,433 overflows. With eight sockets on the port, a
run had no overflow, and three of three had exactly 20,000 calls. `SO_REUSEPORT` would also let a second service share the port unnoticed,
so a plain bind tests it first.

On the virtual machine, one run then stopped at 19,901 open calls, which we could not reproduce. A 503 is the likely cause, because outstep then
holds its concurrency, and two kinds were needless. A full process accepted and refused connections while others had room; now it defers to
them. And starting thousands of threads could exceed the 2 s limit on the event loop's lag, which is now 10 s.

At 4211a44, on 14 cores of a lightly loaded machine, `concurrent` had exactly 20,000 invocations: in 4.3 s with `async def` and 6.6 s with `def`, one run each.

## The town against a lockstep loop

The loop skips the same idle steps, has no JSON, HTTP, storage or garbage collection, and overlaps its neighbor search with its calls.
outstep's time includes starting and stopping the cluster. The Python town has the stub town's constants with other random numbers, and calls
in 9.2% of the first day's steps. 2,000 agents on the aiohttp version, one run each at load 45 to 65, with every byte equal:

| Steps | Time scale | Slots | Processes | Loop, s | outstep, s | Speedup |
| --- | --- | --- | --- | --- | --- | --- |
| 288 | 0 | 1,000 | 4 | 19.8 | 17.6 | 1.13 |
| 288 | 0.05 | 200 | 4 | 84.3 | 33.2 | 2.54 |
| 288 | 0.05 | 1,000 | 4 | 83.9 | 33.0 | 2.55 |
| 288 | 0.05 | 2,000 | 4 | 83.8 | 33.4 | 2.51 |
| 180 | 0.1 | 200 | 1 | 125.1 | 48.8 | 2.57 |
| 22 | 1 | 1,000 | 4 | 129.0 | 25.2 | 5.12 |

The last row is an early morning with few conversations, so it overstates a day. Slots hardly matter: a step has 184 calls on average, so the
loop waits for its slowest call, and outstep for chains of dependencies. With memory that grows to 200 KB within the day, outstep took 67 s at
time scale 0.1, twice its time at 0.05 above; that run's records were not compared. A loop that ignores a neighbor's changed `public` fails
the comparison at step 4.
