# After a restore, a suspension succeeded and did nothing

**Found by** a model tester of the controller's fixes.

**Symptom.** A suspension and the promoted retry had followed the backup. After the baseline, a second `rollout suspend` exited with 0, and the robots kept the model.

**Cause.** An order's id depended only on its request, so the new order counted as the one that the retry had superseded. The gate's orders, and a rollback under a reused idempotency key, had such ids too.

**Fix.** After the first generation, the id includes the generation. A gateway tells it to the command.

**Test.** `SuspendServiceTest.commandSuspendsARolloutAgainAfterARestore` and `ReportedPromotionsTest.newRollbackAppliesAlthoughALostRetrySupersededAnEqualOne`.

**Cost.** One response field. The `koru` command of an earlier release still derives the old id.
