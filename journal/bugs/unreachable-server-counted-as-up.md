# A server that accepted no connection counted as up

A model tester of operations restarted a server with a certificate for another name, and added another with a wrong port. Each still sent
reports, so it was never healed. It could not receive the map, so every decommission waited for it.

A peer whose own report says that it hears nobody now counts as down. `cluster recover` still refuses to take it for lost.
Test: `TestPlanner_HealsAroundAServerThatNoOtherReaches`.

A later model tester noted that two such servers counted as up if they heard each other. The rule now covers any minority that hears only
itself. Test: `TestPlanner_HealsTwoServersThatHearOnlyEachOther`.
