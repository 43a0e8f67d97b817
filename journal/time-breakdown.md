# Where the main job's time goes

## Question

The main job has only been timed for 600 of its 5,000 steps with 1,000 worker processes, and only by its wall time. On one machine, those
processes take the servers' cores. So separate machines must answer: with all 10^8 calls on 1,000 one-slot workers, and calls so short that
the system is the limit, how much of a slot's time is lost, and to what?
