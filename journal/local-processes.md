# Supervising the processes of `outstep run`

`outstep run` starts up to thousands of processes that make paid calls. It must never leave one behind, lose a call to Ctrl-C, or
fail because of a port.

## No child outlives the parent

| Option | Outcome |
| --- | --- |
| Share the terminal's process group | Not built. Ctrl-C would stop the servers while the workers still hold unsaved results, and `kill -9` of the parent reaches nobody. |
| `PR_SET_PDEATHSIG` | Not built. It exists only on Linux, and follows the thread that forked, not the process. |
| **Each child reads a pipe whose only writer is the parent** | Chosen. The kernel closes it on any exit. It costs one blocked thread in each child. |

With the children in their own process groups, the parent orders the shutdown: workers, then servers. Three details would
otherwise cut that drain short. Ctrl-C on `outstep run 2>&1 | tee log` also ends `tee`, so SIGPIPE is ignored. A repeated SIGHUP does
not count as a second Ctrl-C. Under `nohup` SIGHUP stays ignored.

In the end-to-end test, an interrupted and resumed run of 12 steps makes 12 calls. After `kill -9` with 4 calls in flight it makes 16.
The 200-agent Python village, interrupted at 24%, made 40,000 calls for 40,000 steps.

## Ports

Every server needs all addresses before any of them starts, and a restarted server needs its old one.
The experiment chose 100 ports, and then opened 2,000 unrelated listeners on port 0 (Linux, one run).

| Option | Chosen ports taken by others |
| --- | --- |
| Bind port 0, close, pass the number on | 29 |
| Keep the socket bound with `SO_REUSEADDR`, never listening | 0, but any server that names the port can listen on it. One did, and `outstep run` submitted to that cluster. |
| **The same with `SO_REUSEPORT` instead, which only the children set too** | Not counted. A server that names the port is refused too. |
| Pass a listening socket to the child | Not built. While the child is down, connections would queue instead of being refused, so a crash would look like silence. |

## One read path for `--data-dir`

Opening a replica's store directly would save starting processes. But after a crash, a replica can lack records that are committed,
and a live run holds the stores' locks, so that design needs its own Raft recovery and still needs the HTTP path. Instead a command
attaches to the live servers or starts them. `outstep runs` on an idle directory with 820,000 records takes 0.37 to 0.44 s in all
(three runs, 32 cores at a load average above 400).

Three `flock` locks coordinate this: one for the owner, which the servers inherit; one that marks the address file as live; and a shared
one for readers, for which the owner waits. `wait` attaches anew for each poll. If it held the reader lock, it would keep an interrupted
`outstep run` from exiting, and so wait forever.

## Workers start last

Workers serve every running run of a cluster. After Ctrl-C on scenario A, `outstep run B` in the same directory would have resumed A's
paid calls unasked, and a resumed run would have made its first calls with the previous URL and budget. So the command starts the servers,
submits, pauses the other runs, and only then starts workers.

## Default slots

One slot per agent is fastest, but 20,000 connections would overwhelm a user's first service. The default total is capped at 256, which
covers a 200-agent town, and the summary says when ready steps waited for slots. This is a judgment, not a measurement.
