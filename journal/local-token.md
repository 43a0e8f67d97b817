# A token for local clusters

## Problem

Loopback is shared by every user of a machine. The servers of `outstep run` had no token, so any of those users could submit
a run that spent the workers' API key, and read or delete the saved ones.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Lifetime | Kept in the data directory, and replaced if its file is not mode 0600, not ours or incomplete. | A token for each start: scripts and an open dashboard would need a new one at every resume. |
| Child processes | `--token-file`. | The token in an argument, which `ps` shows to everyone. |
| Browser | The URL's fragment, which the page moves to session storage. | A query parameter is sent in requests. A cookie is sent to every port of the host, so to other users' listeners too. |
| How a second command learns whether the generated token is in use | The owner holds a lock on the file, as it does on the list of servers. | Deleting the file when the user supplies a token; see below. |

The first version named the file `token` and deleted it whenever the user supplied one. An existing test keeps its own
`--token-file` at `DIR/token`, and that version deleted it. The file is now `generated-token`, and a supplied token leaves it alone.

## Workers with model credentials

That the worker has a token proves nothing, because a server without one accepts any. Probing the servers once at startup
would miss a server that restarts without its token. So every request of such a worker carries a header that a server without
a token refuses, and servers with a token send it to their peers, which covers relayed sessions.

The worker exits only if that refusal is the first answer of every server. Later it counts as an outage: exiting would
discard paid results because of one wrong restart.

## Limits

Without TLS, a client does not authenticate a server. So the ports of a local cluster stay reserved while a server is down
([local-processes.md](local-processes.md#ports)). A browser tab that outlives the cluster sent the token to whoever listened next, until it
[signed a challenge instead](bugs/dashboard-sent-token-to-next-port-owner.md).
