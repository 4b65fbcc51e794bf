# A failed split blocked every report query and every later split

**Found by** a model tester of the report fixes. The fix of [split-deletes-surviving-partition](split-deletes-surviving-partition.md) caused it.

**How it showed.** Two splits failed, each because one node was down. After that node's restart, totals and exports failed with the advice to repeat the split, and the split failed too.

**Cause.** The peers of the second attempt halted the node's empty replica of the first. A halted replica does not list its entries, so it counted as having data: it was never deleted, and was reported as a partition that the topology lacks.

**Fix.** Before a superseded replica halts, it checks its unapplied entries for data. A replica that cannot read its log still counts as having data.

**Test.** `ReplicaRecoveryTest.emptyReplicaThatALaterAttemptAtItsSplitHasHaltedIsReplaced`, `SupersededReplicaTest`.
