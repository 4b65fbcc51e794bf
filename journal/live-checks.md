# Checking the randomization gate on running clusters

Virtual-time trials feed the gate clean, timely events. These faults showed only in live runs and whole-cluster seeds. All are fixed.

| Run | Fault |
|---|---|
| Tutorial, 18 agents | 18,373 takeovers against 3 raised no alarm in 5 minutes, because a continuous burst counted once per robot. Now 4 s |
| Storm, 7,000 robots | A pooled probe took the canaries off the model just before the looks could decide: 153 s instead of seconds |
| Replay during harm, 42,000 robots | Hours of old work were counted on arrival. A tenfold rise showed a ratio of 0.88, and the rollback took about 150 s |
| The same, after that fix | The last minute of each backlog looked like a sudden rise, and rolled back a model 7 s before its harm began |
| Seeds with a wall clock jump | The gate ended a 7-day watch within minutes: 37 of 600 seeds |
| Seeds with disk errors | One read error in a snapshot halted a replica for good |
| Seeds with splits | New partitions never elected a leader |

## The reference gate

Canaries are drawn at each stage, so the reference reads the cluster's draws from a backup. At first it chose its own origin of
counting. Looks fall on a one-second grid from that origin, so `evidence_to_revert` mostly measured the difference in phase: 588 to
664 ms in stage 1. With the cluster's origin times, and an agent that sends a candidate's first summary at once, it is 57 to 222 ms.
The two changes were not measured apart. Evidence that misses a look by a moment still costs a whole second.

## Wrong guesses

- A bad promoted model under continuous faults gave 2 probes in 100 seeds. Pausing the faults until the gate reacts gives 20.
- The failover test's fleet was widened from 16 to 50 cohorts on the assumption that the new gate needed them. That hid a real fault: with
  16, a probe cleared a thirtyfold rise.
- The rule against switches without a decision twice took an unused grant for an accepted promotion.
