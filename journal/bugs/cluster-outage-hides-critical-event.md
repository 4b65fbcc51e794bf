# A long outage hid spooled critical events

**Found by** a model tester of the reports part.

**Symptom.** After a restart two hours later, a spooled safety stop was stored but rolled nothing back.

**Cause.** The gates' clock skipped the outage and the event's age did not, which dated it before the start.

**Fix.** The first rollout of a model has no start boundary. For a retry, the boundary moves by the skipped time; see [restart-backdates-critical-event](restart-backdates-critical-event.md).

**Test.** `GateClockTest.firstRolloutOfAModelCountsAnEventOfAnyAge` and `restartsKeepThePromotionAsTheBoundary`.

**Cost.** None.
