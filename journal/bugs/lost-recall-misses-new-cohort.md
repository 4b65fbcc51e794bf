# A returned recall of an unregistered model missed cohorts that were imported later

**Found by** a model tester of the operator's part.

**Symptom.** A model, a cohort of a new hardware revision and the model's recall all followed the backup. After a rebuild, a robot returned the recall, and the operator repeated the import.
A robot of that cohort, which had been offline, reconnected and kept the model.

**Cause.** A cohort that copies no other started with the recalls of registered models only. A view's recall also missed the cohorts that the view lacked.

**Fix.** Such a recall revokes the model in every present and later cohort. The rise to feature level 6 repairs the cohorts that lack it.

**Test.** `RecoveryControlTest.returnedRecallOfAnUnregisteredModelCoversACohortThatCopiesNoOther`.

**Cost.** A log rule of feature level 6.
