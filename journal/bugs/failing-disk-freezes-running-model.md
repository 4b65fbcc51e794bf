# A robot with a failing disk reported a model that it had left

**Found by** the project's own measurements: seed 303308 at `1899d54f`.

**How it showed.** A robot entered a promoted model while its disk failed. For the 140 s of the fault, its status and its timeline had the previous model.

**Cause.** Until a change of the known-good model is durable, the agent repeats its last durable status, so that it confirms no recall. That status included the running model.

**Fix.** The repeated status has the current running model. Its stamp and its known-good model stay the durable ones, and every confirmation needs the stamp.

**Test.** `StatusCauseTest.fullDiskIsReportedWithoutConfirmingTheRecall`.
