# A pilot site that had never worked passed after one second of work

**Found by** a model reviewer, from the code.

**Cause.** The required working time is a share of the canaries' usual work, which was 0.

**Fix.** Such canaries are assumed to work half of the time.

**Test.** `UntestedStageTest.requiresWorkOfAPilotThatHasNeverWorked`.
