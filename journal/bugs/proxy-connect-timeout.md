# Behind a proxy, the connection timeout did not apply

**Found.** A model tester of model calls left one CONNECT unanswered, and a crowd stopped for a minute.

**Cause.** The transport bounded the dial and the handshake, but not the CONNECT between them.

**Fix.** An HTTPS call without a connection after both timeouts together fails as unreachable.

**Test.** `TestConnectionTimeoutAppliesBehindAProxy`.
