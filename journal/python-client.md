# A Python client that repeats no logic

A researcher had to wrap the command line, start three servers by hand and install Go. The goal was a sweep from a data frame to a data frame, in
one notebook cell.

## The command, not HTTP

| Option | Cost |
| --- | --- |
| An HTTP client in Python | It must repeat the failover between servers, request ids and control versions, the cluster id, resumption of scans and streams, and TLS. Forks and files need the command anyway. |
| A shared library with cgo | A Go runtime inside the interpreter breaks `fork` and signals. |
| Execute the command (chosen) | One process for each call. |

The wheel therefore contains the command, and the module looks there before `PATH`, which in a Jupyter kernel often lacks the environment.
A local cluster is addressed by its directory, so a dead cluster is an error rather than an endless wait, and results stay readable after `close`.
Frequent small requests, such as inputs to a running town, would need a persistent process or HTTP.

`read_frame` reads JSON Lines rather than Parquet. Users expect `public` as Python objects, so each cell must be parsed in either case, and this
needs no pyarrow. Those columns keep the type `object`, because pandas would turn an integer beside a missing value into a float.

On an overloaded machine, a call took 20 to 30 ms, and the guide's shape of sweep (60 runs of 30 agents and 20 steps) about 6 s to submit while it ran, 1.5 s more to
finish, and 1 s to read. A million agents took 10 s to submit. Reading a million records took 6.1 and 6.8 s, against 1.5 s for the export alone. The largest part was Python's
garbage collector, and pausing it gave 4.2 and 4.5 s; for `stream_steps`, 4.3 s fell to 2.3 s. A JSON submission of 242 MiB took 7.4 s.

## Serving a function from a notebook

A notebook's function cannot be imported, and pickling fails for one that holds a client or a lock. So the submitting process serves it, on one
port for all runs. One port for each function was the first plan, but each would keep its own idle threads, and admission control would see 60
endpoints where there is one interpreter.

The service version of a program is a hash of its files, and a notebook has none. Without a version, editing a cell and executing it again would
return the old run's results. Three designs were considered:

- **Copy the function's globals at submission.** A later edit then cannot affect a run. But methods and decorated functions keep the live
  globals, so the copy is incomplete and nothing shows it.
- **Put a hash in `model.version`.** The servers then refuse an edited function by themselves. But this replaces the user's own label, and
  makes the servers ignore a change during the run.
- **Hash the reachable code and data, and again whenever a variable that was read is rebound (chosen).** The run pauses under the ordinary rule
  for service versions. This also catches a loop variable that a step reads by accident. Changes in place are not seen, since hashing all data
  for each call would cost too much, and caches would pause every run.

The first hash knew a list of types, and missed 15 ordinary ones, such as a namespace of settings. It now takes apart any object of the standard library as pickle
would, except in the modules that hold a process's state. Objects of other packages still count only by type, since a model's client holds connections and keys.

## JSON submissions

`PUT /v1/runs/{run}` needs the scenario parser, which imports the model adapters and the stub, and the command's checks against the existing
run. Moving all that below the server would have broken two layer rules. Instead the command injects a function that runs the code of `submit`
against the server's own address. Every path in a scenario passes through one function, which refuses it in a request. Forks and large generated
towns are refused too, because a few bytes would make a server hold a whole snapshot. A list of agents bypasses the YAML parser, whose nodes
take far more memory than their text.
