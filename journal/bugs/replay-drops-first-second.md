# `gate replay` ignored the first second of a stage

**Found by** a model tester of the manual part.

**Symptom.** It held the tutorial's bad model, which the live gate rolled back.

**Cause.** The rate rule started one tick after the stage's first events.

**Fix.** The replay runs the gate twice before it feeds them.

**Test.** `GateReplayTest.countsTheEventsOfTheFirstSecond`.

**Cost.** None.
