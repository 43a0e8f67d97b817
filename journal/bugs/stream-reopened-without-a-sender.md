# A Raft stream was reopened without a sender

**Found by** a model tester of recorded histories. Release 68348cc5 did not show it in 6 trials.

**How it showed.** With TLS, one server's packets above 1,000 bytes were dropped for 9.5 s, and then all links healed. In 4 of 5 trials a server never became
ready again. After the crash of another server, nothing was saved in 30 s.

**Cause.** The sender of a stream takes a failed send for its end, and waits for the status from a concurrent receive. If a socket fails while the stream's headers
are still queued, gRPC returns `io.EOF` from the send, but the receive retries the stream on the next socket. That stream then stays open, and nobody sends on it.

**Fix.** `transport.Connection.NewStream` disables the transparent retry of every stream on which the client sends. That also covers sessions, saves, relays,
tunnels and uploads. The tester's script then recovered in 5 of 5 trials, within 4.6 s.

**Cost.** Such a stream fails with `UNAVAILABLE` where gRPC might have reopened it, as it does after any later failure of its socket.

**Test.** `TestConnection_AStreamEndsAfterAFailedSendAlthoughItsHeadersWereNeverSent` failed in 50 of 50 runs without the fix.
