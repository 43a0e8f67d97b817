# A full inbox never reached a worker on a slow link

**Found by** a model that read the worker's timeouts.

**Symptom.** With 1,000 messages of 4 kB for one agent and a link of 2.3 Mbit/s, its call never started.

**Cause.** An inbox is one response of up to 4 MiB, and each attempt had 10 s in all.

**Fix.** The timeout is suspended from the response's header to its end. A socket that delivers nothing is still closed.

**Test.** `TestInboxThatTakesLongerThanTheFetchTimeoutArrives`.
