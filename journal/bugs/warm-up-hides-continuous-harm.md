# A declared warm-up hid a flood

**Found by** a model tester of the gate part.

**Symptom.** Takeovers that began with the switch and never paused raised no alarm, and the stage passed.

**Cause.** Only a burst's first event passes the debounce, and the warm-up excused it.

**Fix.** `FloodRule` needs no first event. It acts 10 s after the washout ends. See [event-flood-hidden](event-flood-hidden.md).

**Test.** `FloodRuleTest.rollsBackAFloodThatBeginsInTheWarmUp` and `ignoresAFloodThatEndsWithTheWarmUp`.

**Cost.** None.

**First attempt.** With only a probe below four sites, the robots left the model after 13 s, but the rollback took 9 to 40 minutes, against seconds for x30. A flood beside quiet controls now rolls back directly.
