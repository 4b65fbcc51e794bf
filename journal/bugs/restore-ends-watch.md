# A restore ended the watch of every promoted model

**Found by** a model tester of the operator part.

**Symptom.** After the restore and its baseline, no gate watched the model, and nothing said so.

**Cause.** The restore clears the histories, and a watch without a cohort that can revert was ended.

**Fix.** A cleared history that a baseline can resume keeps the watch, which has no cohorts until then. A baseline of another
model ends it. A promotion that followed the backup is [another bug](lost-promotion-not-watched.md).

**Test.** `ControllerRestoreTest.gateRollsBackAPromotedModelAfterARestoreAndItsBaseline` and `baselineOfAnotherModelEndsTheWatch`.

**Cost.** A log rule of feature level 3. At level 2, any change of a history before the baseline still ends the watch.
