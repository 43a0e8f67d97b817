# A gRPC request without the token took gigabytes of memory

**Found.** A model tester of the API sent one unary request of 64 MiB without the token, and the server grew by 2.3 GiB before it
refused.

**Cause.** The token was checked in an interceptor, and gRPC decodes a unary message before it calls that.

**Fix.** The check is the server's tap handle, which runs on the headers. Headers are limited to 64 KiB. The source of gRPC shows that
it keeps the context of a call refused there until the connection ends, so a connection is closed after 1,000 refusals.

**Test.** `TestServer_RefusesAMissingTokenBeforeTheMessageAndClosesAfterManyRefusals` never sends the message.
