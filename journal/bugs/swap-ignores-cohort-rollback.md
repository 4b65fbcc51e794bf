# A swap spread a model while a cohort's rollback awaited an operator

**Found by** a model tester of the core part, from the code.

**Symptom.** After a local rollback the stage holds, but its swap still gave the candidate to cohorts that had never run it.

**Cause.** Only a pause stopped a swap.

**Fix.** An unacknowledged rollback stops it too.

**Test.** `UntestedStageTest.startsNoSwapWhileARollbackIsUnacknowledged`.

**Cost.** A swapping stage collects no further periods until the acknowledgement.
