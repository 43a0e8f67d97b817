# An open dashboard sent the token to the next owner of its port

**Found by** the model that added the [generated token](../local-token.md).

**Symptom.** After `outstep run` exited, the tab kept polling with the token, which also controls later runs in that directory.

**Cause.** Without TLS, the page cannot tell its server from another listener.

**Fix.** On a direct loopback connection, the page sends an HMAC of the server's address and a nonce of its process. That process accepts it for reads. The
token stays out of session storage, because the next owner can force a reload into a page of its own. The page signs no challenge with another address,
which the next owner could relay from a later cluster. Forgetting the token after a failed request was rejected without a trial: a listener can take the port
between two polls.

**Cost.** One more request for each page load and server restart. After a reload, a server restart needs the token again.

**Proxies and tunnels** first still got the token, because a proxy may spread requests over servers that accept different signatures. The page now sends
one for each server that has answered it. It cannot pin an address there, so a next owner that reaches a server with the same token can relay a challenge, and read
from that one process.

A model tester of that change found that servers behind tunnels of their own can report equal addresses, and evicted each other's challenges. The page
now keeps the latest 32, whatever their addresses.

**Tests.** `TestThePortsNextOwnerGetsNoValidCredential`, `TestThePortsNextOwnerGetsNoTokenThroughAProxy` and `TestAPageSignsForEachServerBehindAProxy`.

**Remaining.** A page on plain HTTP outside loopback has no `crypto.subtle`, and sends the token, like every other client without TLS.
`TestTheNextOwnerOfATunnelsPortCannotReadFromAServer` shows the read through a tunnel's port, and is expected to fail.
