# Critical events of a canary that was moved out of its rollout were not counted

**Found by** the project's own measurements, in the first run of `GateCountRun`.

**How it showed.** In 10 of 24 seeds, the gate's alarm had up to three events fewer than the robots had submitted on the candidate.

**Cause.** A robot keeps the candidate until it learns of its move and has switched. Those events count for its new cohort, and the gate read only the cohorts of its plan.

**Fix.** The gate also reads the cohorts to which robots of the rollout were moved, unless a decision has ever given them the same model.

**Test.** `GateCountRunTest`.

**Cost.** A commit scans the inventory's moves once per monitored rollout. Not measured.
