# A controller that restarted with a wrong wall clock ended the soak early

**Found by** a model tester of the core part.

**Symptom.** With a wall clock 30 minutes ahead, a soak of 120 s ended after 64 s.

**Cause.** After a restart, `GateClock` takes up to an hour since the last step from the wall clock, and the soak ran on that clock.

**Fix.** The clock adds such time up, steps save the sum, and a stage's elapsed time omits it.

**Test.** `GateClockTest.restartWithWallClocksAheadDoesNotShortenTheSoak`.

**Cost.** If a restarted controller leads before it has followed two steps, the soak is longer by the time from the last step to its start: the outage and up to 5 minutes.

[restart-trusts-wall-clock](restart-trusts-wall-clock.md) covers the watch, probes and critical events.
