# A replaced server was ready before its replicas were rebuilt

**Found by** a model tester of the HTTP API, who saw a cut-off spare answer `/readyz` with 200. The other two cases were found by reading,
and shown on the placement cores.

**How it showed.** An emptied server was ready at once if it took a stale map that gave it no replica, or if its replica was moving. An
operator would then replace the next disk while the shard still lacked a voter.

**Cause.** Readiness followed the local map alone.

**Fix.** After a start on an empty directory, every shard must have a ready local replica, or a leader whose route shows that it misses none
on this server. A server that hears no peer is never ready.

**Cost.** An empty server is not ready while any shard lacks a leader.

**Tests.** `placement/assignment_test.go`.

The lead that `update-servers` ignores readiness is wrong. It only evicts pods, and the disruption budget refuses that while another pod
fails its `/readyz` probe. That was checked by reading, not on Kubernetes.
