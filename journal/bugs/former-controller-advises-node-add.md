# An old controller advised adding the old nodes to a rebuilt cluster

**Found by** a model tester of the operator's tools.

**Symptom.** After a rebuild, `koru cluster status` of an old controller printed `koru node add` for each old node.

**Cause.** It had the rebuilt cluster's list of nodes, but only the rebuilt state names the former ones.

**Fix.** A controller gives no such advice while a node reports a later generation.

**Test.** `FormerNodesTest.formerControllerAdvisesNoAdditionOfAFormerNode`.
