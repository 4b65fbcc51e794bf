# A repeated rollback got 409 after an upgrade

**Found by** a model tester of the fixes to decisions.

**Symptom.** A rollback by selector was saved at feature level 2, and its repetition at level 3 was refused as another request.

**Cause.** Level 2 records the cohort ids, and level 3 the selector.

**Fix.** If the key has a record with another target, the request is resolved as at level 2 before the two are compared.

**Test.** `ReverterTest.selectorRepeatsARequestThatWasSavedWithItsCohortIds`.
