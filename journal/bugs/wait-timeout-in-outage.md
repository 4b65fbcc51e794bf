# A wait that timed out during an outage said "nothing changed"

**Found by** a model tester of the api part.

**How it showed.** `start --wait` saved the rollout and exited with 6. `rollback --wait --json` printed nothing.

**Cause.** The first fetch of a wait, and the lookup of model names for its result, could fail the command. A rollback that was never saved had no result to print.

**Fix.** A wait starts from the saved status, and all of its fetches tolerate outages. Names fall back to digests. A refusal after the saved decision becomes exit code 7. `rollback --wait` also continues after an unknown outcome, and prints the last error as its result.

**Test.** `CommandOutcomesIT.waitThatTimesOutDuringAnOutageIsATimeout`, `RevertWithoutMajorityIT`.
