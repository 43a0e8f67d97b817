# The purity check passed steps that read the time of day

**Found.** A model tester of the clients and connectors saw a step that prints the local minute pass, and the hour too at UTC-4.

**Cause.** One trial moved the clock by 7:23 hours and the zone by -11:23, and the offsets canceled.

**Fix.** The clock and the zone each have their own trial.

**Test.** `test_time_of_day_is_detected_in_every_zone`.
