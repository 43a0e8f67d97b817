# A fork answered zero for totals that it did not have

**Found by** model testers of the HTTP API and of recorded histories.

**Symptom.** `/totals` of a fork answered `{}` for steps more than 63 below its first.

**Cause.** The route accepted every step from 0, and a step outside the carried list read as empty.

**Fix.** Those steps get 404. The length of the list cannot be the bound, because it omits leading totals that really are empty. It has no cost.

**Test.** `TestAForkRefusesTheTotalsThatItDoesNotHave`.
