# After a rolling restart, an event from the watch rolled back the fleet

**Found by** a model tester of the leads part.

**Symptom.** An event from two hours after the promotion counted as before it.

**Cause.** A controller that started over an hour after the last step went back to that step, which in a quiet watch is the promotion.

**Fix.** A step now saves the leader's wall lead, and the leader saves one at least every 5 minutes. `GateClock` goes back only for two steps that arrive as far apart as they were made; until then the wall clock supplies up to an hour since the last step. A longer outage still takes no time on that clock, but is recorded, and `CriticalEvents` moves its boundaries by it.

**Test.** `GateClockTest.restartsKeepThePromotionAsTheBoundary`.

**Cost.** One small log entry per monitored rollout every 5 minutes.

**Remains.** Only a wall clock can measure an outage in which [every machine reboots](restart-trusts-wall-clock.md). One that is wrong by between an hour and a week at such a restart moves the promotion by that much.
