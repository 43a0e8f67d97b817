# A worker that crashes while there is no coordinator

## Problem

One of 12 runs of the random faults with healing saved nothing for 2.9 s after an outage, in which a worker had been killed. Commit ba7f702
raised the bound of those cases from 2 s to 20 s.

With the bound restored, 40 further runs passed, but three paused for 1.75, 1.93 and 1.97 s, where 35 stayed below 1 s. That is the session
timeout. A new coordinator starts no call until each worker on the roster has announced its calls. It cannot see the closed session of a worker
that died earlier, so every run waited 2 s for that worker. Each further change of coordinator, as healing causes, began the wait again.
The case `coordinator_and_worker_crash` provokes that with two changes a second apart, and paused for 2.93 s.

## Options

| Option | Result |
| --- | --- |
| A shorter wait | Not built. It repeats the calls of a worker that is paused for under 2 s, or is looking for a relay. |
| Start the steps that the missing worker cannot hold | Not built. Leases are not saved, so any ready step may be one of them. |
| Use the connections of the new coordinator's server | Not built. A worker that has lost only that link is alive, and arrives by a relay. |
| **Ask every server** | Chosen. A worker keeps a stream to each server for its routing table. If one saw that stream end and none has it, the worker counts as crashed, as it would after a closed session. |

The coordinator asks only once no worker has arrived for 500 ms. After an outage of the whole network, live workers have lost their
connections too, and need time to return. That case now pauses for 0.57 s, in one run. The longest pause in 40 runs of the random faults, with the
same seeds as before, was 0.52 s.

The first version had only that delay. If the workers' network returned 500 ms after the servers', all workers counted as crashed, and the first
to arrive was given the steps that the others held. So no crash is now reported while more than half of the roster is missing. A server
that misses one query also keeps its previous answer, because it may be a worker's only relay.

A closed connection cannot prove a crash. A live worker that has been without any connection for 500 ms, while most others are back, still counts
as crashed, as it does under a running coordinator.

A worker whose machine loses power closes no connection, and restarted servers have no record. Both still cost the 2 s, as does the crash
of most workers at once.
