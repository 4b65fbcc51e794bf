# A pilot stage passed inside the warm-up

**Found by** a model tester of the leads part.

**Symptom.** It passed 45 s into a warm-up of 150 s.

**Cause.** Only a stage with a draw waited for the warm-up.

**Fix.** `WarmUpClock` measures how much of the stage washouts have excused, and the stage holds until it has had its planned length outside them. That includes the last stage.

**Test.** `UntestedStageTest.countsAStageWithoutADrawFromTheEndOfItsWarmUp`.

**Cost.** The promotion comes one warm-up later.
