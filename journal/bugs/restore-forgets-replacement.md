# A restore dropped the nodes that joined after the backup

**Found by** a model tester of the operator part.

**Symptom.** `node rejoin` did not know the new node, and the status printed a `node replace` that was refused.

**Cause.** The restore took the topology from the backup, and the status described only its nodes.

**Fix.** If the restored node's own log is readable and newer, its nodes and replica placement are kept. The cached topology has
no stamp, so it could be the older one and is not used. Otherwise a gateway or ingest node that its topology lacks says so in its
heartbeats, and the status prints the command that adds it.

**Test.** `ControllerRestoreTest.restoreKeepsTheNodesAndRevocationsOfTheNodesOwnLog` and
`LostNodeTest.statusPrintsTheCommandThatAddsANodeWhichTheBackupLacks`.
