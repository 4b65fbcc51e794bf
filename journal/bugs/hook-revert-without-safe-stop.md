# A revert during an activation had no time limit

**Found by** a model tester of the leads part. 60 s after a rollback, the robot ran the model, and no safe stop had been ordered.

**Cause.** The timer ran only if the last announced model was withdrawn, and a killed hook announces nothing.

**Fix.** The timer also runs while a switch is pending after a withdrawal. A promotion does not start it.

**Test.** `ModelSlotTest`.

**Cost.** An attached process that holds an unused permit must also answer its withdrawal within 20 s.
