# A controller that a restore had halted answered rollbacks from its discarded log

**Found by** a model tester of the operator's part.

**Symptom.** Before `node rejoin`, a halted controller was the client's first endpoint. The rollback of a rollout that had been started again under its lost name left it running.
A recall of a reused name exited with 0 and recalled other content. A recall of the last fallback needed no `--confirm`.

**Cause.** The replica resolved the names in its own log, and signed an order of the earlier generation. The leader takes such an order as saved before the restore, so it checks neither the token nor the confirmation.
It also saved the order under the request's idempotency key, and then answered the request as a repetition.

**Fix.** A replica without a leader refuses a revert while a node of a later generation reaches a leader. An order of an earlier generation is saved without its key, so the leader still executes the request.

**Rejected.** Always refusing on a halted replica. While the restored node is down, only those can revert a robot without the operator key. Such an order is still not checked again.

**Test.** `ControllerRestoreTest.haltedControllerIssuesAnOrderOnlyWhileTheRestoredOneIsDown`, `RecoveryControlTest.orderOfAnEarlierGenerationDoesNotAnswerItsRequest`.

**Cost.** A halted replica refuses for up to 4 s after the restored leader has failed, and for as long as only the operator cannot reach that leader.
