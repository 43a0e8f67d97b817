# Following a changing set of servers

## Problem

Workers and commands dialed only their `--servers`, and reached other servers through relays. A cluster that grows from three servers
to six and retires the first three would strand all of them, with paid calls unsaved. But the fixed list was also the whole argument for
where the token may go, and it is what makes proxies, NAT and TLS names work.

## Which addresses to dial

Only the chosen option was built. The others were rejected on the counterexample shown.

| Option | Result |
| --- | --- |
| Replace the given list with the cluster's | A worker behind NAT loses its working addresses. |
| Dial both | Two connections to each server whose name is spelled differently. A server's descriptor budget would hold half as many workers. |
| Dial learned addresses only once every given one is down | All records pass through the last old server until it exits, and then every worker searches at once. |
| Dial the listed address of each server that no given address has reached | Chosen. A worker that lists every server behaves as before. |

One pure `discovery.Directory` decides this for workers and commands. Each further rule answers one case:

- **Nothing is learned until each given address has answered or failed.** `outstep run` picks new ports at each start, and for a moment the
  map still has the old ones, on which any local process may now listen.
- **Loopback addresses need evidence.** The first guess was to accept them from any server that was itself reached on loopback. An SSH
  tunnel passes that test, and the token would go to whatever has the other ports on the user's laptop. The second guess, that the port match the one that
  the server lists for itself, fails for the usual `ssh -L 7001:localhost:7001`. The server now also states a hash of its kernel's boot id and its
  network namespace, which must equal the client's.
- **A server that has moved lists no servers until the map has its new address.** A copied cluster has the id, the token and at first the addresses
  of its original, so a worker that was given one of the copies would have joined both.
- **A learned server must state the cluster's id.** Otherwise another cluster on the same private address could win with a higher term.
- **An older list only adds unseen addresses.** Keeping just the highest version ignores servers added after a restore. Keeping just the latest
  list lets a cut-off old server erase the new ones.

## Commands

A worker already streams routing tables, which now carry the list. For HTTP clients, a header on every response would have cost no request,
but an export may go an hour without a new response. The first version (cfc16a3) polled `/v1/cluster/servers` each second instead, on the guess that no
cluster is replaced faster. A small one can be: in the end-to-end test, adding three servers and retiring three takes about a second. Each
address is now long-polled. That was also the wrong first diagnosis of a stranded `wait` in that test. The cause was that `wait` built a new
client for each status request, and so forgot what it had learned.

The poll also verifies an address before any request uses it: three silent addresses would cost a request 5 + 10 + 15 s.

A request used to rotate over the list that it started with. It now reads the list for each attempt.

## The dashboard

Calling other servers from the page would need CORS and a wider content security policy, which are its defense against agents' text. So the page
navigates instead. It cannot probe the destination, and after the end of an `outstep run` it would land on the browser's error page. It therefore
moves by itself only when its server is being decommissioned, and otherwise offers buttons.

## Health

Operators switch machines off on the strength of "survives N more failures", so a voter counts only if its whole server is ready. That
understates the other shards of a server that is rebuilding one, and needs no report for each replica. Any server answers without a quorum, so one
that is cut off reports an outage; the command then asks the others before it says so.
