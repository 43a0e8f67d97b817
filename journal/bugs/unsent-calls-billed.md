# Refused TLS handshakes and early 429s counted as billed

**Found.** A model tester of model calls spent a whole `budget.calls` on a port that demands a client certificate, and lost the
`Retry-After` of a server that rejects large requests by their headers.

**Cause.** In TLS 1.3 the alert follows the request. After an early rejection, net/http reports the failed write if that precedes its
read of the response.

**Fix.** An alert about the certificate is a permanent connection error. A write that fails by a reset waits 0.5 s, so that the
response or alert is read first.

**Test.** `TestRefusedTLSHandshakeIsNotBilled` and `TestCall_RejectionBeforeTheEndOfALargeRequestIsNotBilled`.
