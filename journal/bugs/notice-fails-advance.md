# A notice of the gate made `rollout advance` fail

**Found by** `tools/promise_check/reverts.py 9302`, run by a model tester of the fixes to decisions.

**Symptom.** `koru rollout advance --override` exited with code 4: "has revision 7, but the request expects revision 1". The operator had named no revision.

**Cause.** The command reads the revision and then sends it. The gate saved six pages in between, and each raises the revision.

**Fix.** Without `--expected-revision`, `advance` and `approve` repeat the request with the later revision, unless the stage, the state or the number of rolled-back cohorts has changed (`RevisionRetries`). `acknowledge` does not, because a later revision can be another cohort rollback.

**Test.** `RevisionRetriesTest`.

**Cost.** One more read after a conflict.
