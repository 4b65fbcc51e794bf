# Late robots restarted the warm-up, and the stage passed untested

**Found by** a model tester of the gate part.

**Symptom.** Five robots that switched 20 s apart kept their cohort's events excused for the whole stage.

**Cause.** The stage's period and working time included washouts.

**Fix.** `WarmUpClock` measures how much of the stage washouts have excused, and the stage holds until it has had its planned length outside them.

**Test.** `UntestedStageTest.waitsWhileLateRobotsRestartTheWarmUp`.

**Cost.** Stages with a declared warm-up are longer. A restart of all controllers forgets the excused time beyond one warm-up.
