# Comparing two runs

Comparing two exports moves every `private` value of every step, and resolving deltas at the client holds each agent's value twice: 8 GB for
20,000 agents of 200 KB. Comparing stored bytes does not work either. Equal histories differ in where spans end and, after a fork, in which
values are stored whole.

A record with a delta already has the 64-bit digest of its resolved value. So `diff` reduces each step to a position and three digests, 32
bytes an agent, hashes only the bytes that the scan sends anyway, and resolves nothing. A reported difference is certain, and a collision could
only hide one. `verify` accepts the same risk.

Only an agent's first difference is reported, so both scans end once all agents have diverged. `--steps` answers whether they converge again.
