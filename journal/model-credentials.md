# Model credentials

## Problem

A model URL was saved whole, so `user:password@` and `?key=` were served by `/spec` and stayed in three Raft logs.

## Options

| Option | Outcome |
| --- | --- |
| Redact only in responses | Rejected: logs and backups would keep the secret. |
| Let a scenario name variables, as in `${KEY}` | Rejected: whoever submits a run could send any variable of a worker to any host. |
| Refuse every query | Safe by construction, but breaks `?api-version=` and users' own parameters. |
| **Workers list complete URLs; a query parameter is a credential by its name or length** | Chosen. A short secret under an unusual name, or one in the path, is not recognized. |

A saved URL keeps a placeholder for each credential. Removing them silently was the first plan, but a long harmless value such as
`?model=organization/model-name` would then vanish, and the service might answer with another model. With the placeholder, a worker
that lacks the complete URL pauses the run instead.

`outstep run` owns its workers, so it passes a scenario's credentials to them and released scenarios keep working. It does not add to
a list that the user has set, since that would send the user's headers to a URL that the scenario chose.

No rule recognizes a secret in a path: deployment names and account ids look the same, and refusing them would break released scenarios.
`worker://NAME` therefore stands for a whole URL that the worker lists under that name. Unlike `${KEY}`, it cannot direct a secret to
another host. The scheduler sees one endpoint for the name, even if each worker maps it to its own loopback server.
