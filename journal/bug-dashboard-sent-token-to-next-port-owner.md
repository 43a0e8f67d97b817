# An open dashboard sent the token to the next owner of its port

**Found by** the model that added the [generated token](local-token.md).

**Symptom.** After `outstep run` exited, the tab kept polling with the token, which also controls later runs in that directory.

**Cause.** Without TLS, the page cannot tell its server from another listener.

**Fix.** On a direct loopback connection, the page sends an HMAC of the server's address and a nonce of its process. That process accepts it for reads. The
token stays out of session storage, because the next owner can force a reload into a page of its own. The page signs no challenge with another address,
which the next owner could relay from a later cluster. Forgetting the token after a failed request was rejected without a trial: a listener can take the port
between two polls.

**Cost.** One more request for each page load and server restart. After a reload, a server restart needs the token again. Proxies, and tunnels to another port, still get the token.

**Tests.** `TestThePortsNextOwnerGetsNoValidCredential`.

**Still open.** A proxy may spread a page's requests over several servers, which accept different signatures, and a page on plain
HTTP outside loopback has no `crypto.subtle`. `TestThePortsNextOwnerGetsNoTokenThroughAProxy` is expected to fail.
