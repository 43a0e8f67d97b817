# Groups and priorities

## Shares

Running calls go to groups by weight, within a group by strict priority, and then equally. The unit is a running call, not a start: a team with
slow calls would otherwise hold most slots. Each free slot goes to the head of a [heap of heaps](many-active-runs.md), so nothing is canceled,
and what one group cannot use goes to the others by the same rule.

Bursts, which keep a run's data in the CPU caches, add half a burst to each group's mean whatever its weight. With 16 runs in 16 groups that
would be an error of 25%, so a burst is at most a sixteenth of its group's calls, and ends once a higher priority is ready. In virtual time, groups of 2, 30 and
10 runs with weights 3, 0.5 and 1 get their shares within 5%.

While workers [collect their reports](collected-reports.md), every task waits at its worker for about half a latency. Ending that mode for one urgent run would cost
the cluster half its rate. Workers without waiting tasks would not help either: their slots would go to the least loaded group, which is the urgent run's one time in 50.
So an urgent task overtakes the waiting tasks of other runs. That changes no share, and applies to at most an eighth of the slots. Before that change, a run of 100 agents and
10 steps took 1.25 times its 29.0 s alone, in one [studio](studio.md) run.

## Budgets

| Option | Outcome |
| --- | --- |
| A ledger for each group | Each call would need two reservations, and a failover would have to reconcile both. Not built. |
| Divide the budget among the runs in advance | A run that ends early strands its part. Not built. |
| **Sum the runs' ledgers** | Chosen. Nothing new is saved for a call. |

The live sum alone already keeps the billed calls within the budget, because a successor counts each inherited reservation in full. We found that out when a
mutation that removed the limit on reservations passed the test. That limit stays for another reason: without it the saved ledgers summed to 605 of 600,
and a crash together with a worker would have left the group's count above its budget. While a run waits for a reservation, the others return theirs unless
they have a ready step, so the budget is spent to the last call.

Other totals are in the shards, and the coordinator does not follow an ended run. So a run's entry keeps its totals when it ends, and its deletion moves them to the group
in the roster. The same roster lists the run's UID, so a successor that finds the entry again does not count it twice.

A run that an earlier release completed has no such totals, and counts only its calls. The audit of completed runs could fill them in.

A rerun used to count against its group without being limited. It now reserves from what the group's runs have neither spent nor reserved, and counts from the moment of its
proposal. So a running group can refuse a rerun that its budget would cover, while the runs hold their reservations.
