# A replaced replica deleted reports that a recovery had lost

**Found by** a model reviewer, from the code.

**Symptom.** A partition was recovered without one node's reports, and that node was replaced. When it returned, it deleted its log without an operator, although no other node had those reports.

**Cause.** A departed replica compared only its sealed segments with the assigned nodes. Reports that were still in its log did not count.

**Fix.** A replica with data is redundant only if the assigned nodes have its generation.

**Test.** `ReplicaRecoveryTest.replacedReplicaKeepsTheUnsealedReportsThatAForcedRecoveryLacks`.
