# A model that rejected 85% of calls at random almost stopped the run

**Found by.** a model tester of calls: 0 to 1.5 steps/s, where an earlier release made 11.

**Cause.** Series of such rejections look like outages, so the endpoint was polled once a second. Long series also discarded the
verdict that the failures are background.

**Fix.** If fewer than four calls succeed in a latency and most accepted calls are followed by a rejection, eight calls run without
the throttle (`admission/override.go`). That continues, and grows, while it at least triples the goodput and at most triples the
rejections for each success. In virtual time, the run makes 17 to 25 steps/s, which the steps' backoffs bound.

**Wrong guess.** The plain share of rejections, with 32 calls, also triggered under quotas: 5.9 rejections a call on seed 9 of the
sweep, instead of 0.8.

**Remaining.** Detection needs seven accepted calls. It took 15 to 120 s at 85%, and 2 to 4 minutes at 95%.

**Test.** `TestARunAdvancesWhenMostCallsAreRejectedAtRandom`.

**A second attempt.** One of two real runs still made only 3.8 steps/s. The first version compared rejections with a baseline that left out
those blamed on steps, so it ended by chance (`TestARunKeepsAdvancingWhenMostCallsAreRejectedAtRandom`). Of 300 virtual runs, 16 fell below
8 steps/s between 90 and 120 s, and now 9 do. `TestRandomRejectionsAreAlwaysRecognizedWithinTwoMinutes` has one, and is expected to fail.
