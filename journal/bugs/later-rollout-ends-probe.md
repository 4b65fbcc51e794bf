# A later rollout ended a probe of the watch

**Found by** a model reviewer, from the code.

**Symptom.** A later rollout took the cohorts of a probe. Its rollback returned them to the suspected model, and the probe had ended without a notice.
If the probe was still open, a second one could take the same cohorts.

**Cause.** An excluded cohort loses its arm, and a probe without cohorts ended.

**Fix.** A probe of the watch stays open, until its usual timeout, while its cohorts are excluded. Every probe takes back the cohorts that return.

**Test.** `InterruptedProbeTest.takesBackTheCohortsThatALaterRolloutReturns`.

**Cost.** `rollout explain` can list a probe without cohorts. After its timeout, cohorts that return are left to the detectors.
