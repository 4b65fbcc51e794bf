# A replica with a bad sector never rejoined

**Found by** a model tester of the storage part.

**Symptom.** It retried the load for ever, and the status gave no reason.

**Cause.** Only a wrong checksum counted as corruption.

**Fix.** The status names the error. After ten failed loads the files are set aside and the replica rejoins, but only while a
leader sends it heartbeats: without one, they may be the last copy. A restore can also replace unreadable files.

**Test.** `StorageFailureTest.replicaWithABadSectorKeepsItsFilesAndRejoins` and
`unreadableFilesStayInUseWhileNoLeaderCanReplaceThem`.
