# `gross_harm` rolled back a constant rate

**Found by** a model tester of the gate part.

**Symptom.** With a history that understated a metric, a rollout of one stage was rolled back at once.

**Cause.** The rule started at the baseline, and took the empty event log of a new gate for a quiet half minute.

**Fix.** Its level, and the time before the log, come from the cohorts' recent totals, or from their cumulative counts after a restart.

**Test.** `UnderstatedHistoryTest`.

**Cost.** None.
