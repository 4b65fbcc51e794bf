# An offline robot that moved to another partition was shown as never connected

**Found by** a model tester of the reports part, from the code.

**How it showed.** `robot list`, `robot summary` and `robot timeline` had neither its state nor its model, and `--state offline` omitted it.

**Cause.** Its last status stays in its former partition, and only the present one was read.

**Fix.** For a moved robot without a status, these queries take the newest status of the other partitions.

**Test.** `MovedOfflineRobotTest`.

**Cost.** One more round of partition queries if the selected cohorts have robots that were ever moved between partitions. While one of them has no status, the query needs every partition.
