# One zone held a shard's majority in a healthy cluster

A model tester of recovery decommissioned one of six servers in three zones. The other server of that zone was receiving two replicas, so
the third went to a zone that had one already. The loss of that zone stopped the run.

A move now waits if a target in a better zone is only busy. That applies to healing, growth and balancing too, so healing can start later.
Test: `TestPlanner_DecommissionKeepsZonesApart`.

Five replicas in zones of three, one and one servers have no safe placement. With three or more zones, the status is now `degraded` in that
case, and names the zone and the remedies. The default replica count is unchanged. Test: `TestStatusReportsAZoneThatHoldsAMajority`.
