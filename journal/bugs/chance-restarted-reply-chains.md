# Occasional invalid replies repeated calls at equal URLs

**Found by** a model tester of calls. With four OpenAI URLs and 25% invalid replies, 7 to 9 requests in 1,000 steps were paid for twice.

**Cause.** After three invalid replies in a row, a run avoids a URL. The chains of retries there then [began
again](rejected-replies-outlived-their-server.md) elsewhere.

**Fix.** A chain stays at a URL that has served the run, until more than ten of its calls in a row have failed. New steps avoid it as before.

**Cost.** When a model does break, its first steps there use up to five attempts each before they move.

**Test.** `TestOccasionalInvalidRepliesAtEqualURLsRepeatNoRequest`.
