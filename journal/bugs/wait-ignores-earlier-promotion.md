# `rollback --wait` of a retry exited with 0 while a robot ran the model

**Found by** a model tester of the decisions part.

**Symptom.** A robot went offline with a promoted model. The rollback of its retry listed the robot as holding no lease.

**Cause.** `RevertCheck` took 150 s of silence for a revert whenever this rollout had not promoted the model.

**Fix.** If another rollout or a baseline has the model, silence counts only for a robot whose last status has another known-good model. A robot without a status is awaited if an earlier promotion predates a recovery.

**Test.** `RevertConfirmationTest.silentRobotWithAnEarlierPromotionIsAwaitedInTheRollbackOfARetry`.

**Cost.** For such a model, the progress reads the rows of the silent robots, at most 100,000 per partition. Further ones are awaited.
