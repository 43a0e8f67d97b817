# calls_per_endpoint doubled if two runs spelled one URL differently

**Found by.** a model tester of limits: 8 concurrent calls under a limit of 4, with `/v1` and `/v1/`.

**Cause.** The limit was kept for the text of each URL.

**Fix.** It uses the identity by which workers match credentials, which ignores those, a final slash and the case of the host.
There is no cost.

**Test.** `TestCallsPerEndpointCoversEverySpellingOfAURL`.
