# The CLI, the gauges and the API each decided when a rollback was complete

**Found by** a model reviewer, from the code.

**Symptom.** They agreed, except that the gauge could be negative, and `--wait` then did not end, if a lease expired between two of the queries behind one response.

**Cause.** Each combined the counts by itself.

**Fix.** `RolloutProgress.RevertState` is the one classification. The exit code, the gauge and `revert_confirmed`, which the dashboard shows, derive from it.

**Test.** `RevertStateTest`.
