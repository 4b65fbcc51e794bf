# After a restore by root, the leader later refused every decision

**Found by** a model tester of the operator part.

**Symptom.** The server could not overwrite a snapshot that root owned. Its log filled up, it kept leading, and the status had no
warning.

**Cause.** Offline commands left their files to the user who ran them, and a failed snapshot was only logged.

**Fix.** Under root, the offline commands give their files to the owner of the data directory. A refusal was the alternative, but
the runbook is normally run as root. Failing snapshots appear in the status, and a leader whose log is full because of them
transfers leadership.

**Test.** `ClusterDirectoryTest.recoveryByRootLeavesEveryFileToTheOwnerOfTheNode` and
`StorageFailureTest.leaderThatCannotWriteSnapshotsReportsItAndTransfersLeadership`.
