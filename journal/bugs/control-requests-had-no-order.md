# A repeated, delayed or abandoned control request overrode a later one

**Found by** model testers of the HTTP API, of request histories and of the command-line workflow.

**How it showed.**

- A frozen server woke up and executed a `delete` whose client had left long before, on a new run with the same id.
- One `resume` whose response was lost was repeated after the run had reached its pause step, and removed that step.
- A `resume` that had failed, or whose packets were delayed, ran after a later `pause` had returned.
- A run paused on its old budget after a higher one and `resume` had both been acknowledged.

**Cause.** Requests had no precondition and no id. The coordinator kept those that waited for a load or a barrier after their
clients had left, and let others overtake them. net/http notices a closed connection only after the body has been read, and the
handlers never read it.

**Fix.** `internal/schedule/coordinator/control.go` has the four rules: a control version for each run name, the ids of the last
128 requests in the catalog entry, refusal of a waiting request that a later one of its kind has overtaken, and removal of one whose
client has left. The commands read a version for each attempt, and keep the id. For a plain HTTP request, the receiving server reads
the version and then asks the kernel whether the client is still connected. A `resume` waits behind a stop that awaits its barrier,
and an automatic pause is dropped if the model settings have changed meanwhile.

**Rejected on paper.**

- A version in the catalog entry. It cannot keep a delayed first submission from recreating a deleted run, and a rollback reuses it.
- A version without an id. After a conflict the client cannot tell whether its own earlier attempt caused it.
- Reading a submission's version before its upload. Any other command would then force another upload.

**Cost.** One more round trip for each attempt, one catalog write for a command that changes nothing, and up to 1 KiB in each catalog
entry. Earlier releases ignore that field, and backups omit it. A submission that races with another command is uploaded again.

**Limits.** The server cannot tell a plain request that was delayed in the network, ahead of its connection's end, from a new one, nor
a repeated plain `resume` from a second one. HTTP clients close both gaps with `control_version` and `request_id`.

**Tests.** `control_test.go` in the coordinator and the client, and `TestFrozenServerDiscardsTheRequestsOfClientsThatHaveLeft`.

`TestRepeatedHTTPResumeKeepsThePauseStep` is expected to fail.
