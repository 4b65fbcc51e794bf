# After a restore, a robot that had missed a rollback allowed its model as a baseline

**Found by** a model's independent check of the promises at 9eedafde.

**Symptom.** A model was promoted at one site and rolled back while its only robot there was off. After a restore that lost both, the robot
returned. A plain `model baseline` then promoted the model at a site that had never had it.

**Cause.** The robot's `Hello` reported the promotion that the rollback had undone, and any reported promotion counted as a retry.

**Fix.** A reported promotion counts only in a cohort that has not revoked the model, and against a returned view only if its stamp is later.
The search for the same kind found three more: a view that returned after such a baseline did not undo it, a cohort without a history accepted
the model, and `--dry-run` did not show the refusal.

**Test.** `CanaryRollbacksTest`, and `ControllerRestoreTest.baselineOfAModelWhoseCanaryRollbackHasReturnedNeedsARobotThatReportsIt`.

**Cost.** None. The leader checks this before it proposes, so it needs no feature level.
