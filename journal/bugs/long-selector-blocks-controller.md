# A selector with many exclusions blocked the controller

**Found by** a model tester of the API part, from the code.

**Symptom.** Each exclusion was tested on each cohort, on the one query thread, and for a rollback on the log's thread.

**Cause.** The time was the product of both numbers.

**Fix.** `SelectorIndex` looks up the cohorts of each value. The result is the same, so it needs no feature level.

**Test.** `SelectorIndexTest`.
