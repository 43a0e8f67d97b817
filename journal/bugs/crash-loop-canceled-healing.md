# A crash-looping server canceled its own healing at every start

A model tester of operations killed a server 2 s after each start. The spare deleted its partial copy at every return, and never voted.

A server that has failed twice without 5 s of uptime between now cancels no healing and receives no replica, until it has that uptime.
A first return still cancels at once. A server that stays up for over 5 s each time counts as working.
Test: `TestPlanner_HealsAroundACrashLoopThatIsShorterThanACopy`.
