# A controller that caught up late dropped critical events

**Found by** a model tester of the gate part.

**Symptom.** A follower that was paused across the start later led, and dated a safety stop before the rollout.

**Cause.** `GateClock` went back to a step's time however late it was applied.

**Fix.** A step now saves the leader's wall lead, and the leader saves one at least every 5 minutes. `GateClock` goes back only for two steps that arrive as far apart as they were made; until then the wall clock supplies up to an hour since the last step.

**Test.** `GateClockTest.followerThatCatchesUpLateKeepsTheTime`.

**Cost.** One small log entry per monitored rollout every 5 minutes. A follower whose wall clock is up to an hour ahead is corrected after two steps instead of one.
