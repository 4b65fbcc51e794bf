# A restart passed a stage that a silent canary held

**Found by** a model tester of the core part.

**Symptom.** After `cluster stop` and `cluster start`, a stage whose only hold was `cohort_lost` passed.

**Cause.** The silence, crash and flood rules read the counts once a second. The leader listed the holds between the first counts and that read.

**Fix.** A leader passes a stage only after its data has been fresh for 3 s.

**Test.** `UntestedStageTest.readsTheFirstCountsAfterARestartBeforeItPassesAStage`.

**Cost.** A stage can pass up to 3 s later after a failover or a gap in the data.
