# A controller that restarted without a majority had no gate

**Found by** a model tester of the core part, from the code.

**Symptom.** The ingest nodes sent it counts of a harmful model, and it rolled nothing back until a majority returned.

**Cause.** The gate got its first state once the replica had caught up with a leader.

**Fix.** After 5 s without a leader, a replica that gets counts from a node that reaches none gives its gate the applied state. It does so only if no node has seen an entry that its log lacks, because the disk may be old.

**Test.** `IsolatedReplicaTest.restartedReplicaActsAloneUnlessItsLogIsOutdated`.

**Cost.** The applied state can lack the last entries of the log. A replica that missed decisions before its restart still waits for a majority.
