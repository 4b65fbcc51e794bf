# A spool that had not fitted the disk was never saved again

**Found by** a model tester of the robot part.

**Symptom.** The condition stayed `storage_failed` with an empty spool, so the robot activated no model.

**Cause.** The writer repeated the failed batch although a smaller replacement waited, and the partial file kept the free space.

**Fix.** A waiting replacement supersedes the failed batch, and a failed replacement deletes its temporary file. A disk without any free block still needs an operator.

**Test.** `ReportSpoolTest.spoolThatDidNotFitTheDiskIsSavedAgainOnceItIsAcknowledged`.
