# Uploads through a frozen server blocked every large submission and restore

**Found by** a model tester of the HTTP API.

**How it showed.** Three large submissions passed through a follower that was then frozen. The commands moved to another server and queued
behind their own first attempts, and so did every later upload above 4 MiB.

**Cause.** An upload kept its permit until its stream ended. The only timeout was in the frozen server.

**Fix.** An upload gives up its permit when it has waited 3 s for a message, and queues again if one arrives. Ending the stream instead
would have failed uploads on slow links.

**Cost.** More than three slow uploads can be in progress. What a stalled one has staged stays until its connection ends.

**Test.** `TestStalledUploadsYieldTheirPermitsAndCanContinue`.
