# After a restore, a plain start returned a rolled-back model

**Found by** a model tester of the operator's part.

**Symptom.** A rollout and its rollback followed the backup. The revocation returned after the restore, but a repeated `rollout start` gave the robots the model again.

**Cause.** A start was refused only if the state had a rollout to name as the one to retry.

**Fix.** A target's revocation is enough. A retry with a spec may name the revoked model in place of the lost rollout.

**Test.** `ControllerRestoreTest.onlyARetryReturnsAModelWhoseRolloutTheBackupLacks`.

**Cost.** A log rule of feature level 5.
