# Requests without the token held every HTTP socket

**Found.** A model tester of the API sent requests with `Content-Length: 1`, no body and no token. `pause` then got 503 from every
server.

**Cause.** net/http discards an unread body without a deadline, and sockets were assigned before the token was checked.

**Fix.** Every request with a body gets the deadline of an upload. A request without the token is assigned no socket, so its connection
can be evicted, and closes after the response.

**Cost.** Health probes and the dashboard's static files use a new connection each.

**Test.** `TestRequestsWithoutTheTokenTakeNoSocketFromClients` and `TestConnectionWithAnUnsentBodyIsClosed`.
