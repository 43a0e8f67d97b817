# The Python service missed a disconnect after a large request

**Found.** A model tester of the connectors let a step with a request of 200 KB hang once. Every retry joined it, and the run paused.

**Cause.** uvicorn stops reading above 64 KiB of buffered body, and resumes only in `receive`, which the service no longer called.

**Fix.** The service resumes reading after the body.

**Test.** `test_disconnect_after_a_large_request_cancels_the_call`.
