# A replaced controller refused a backup that lists it

**Found by** a model tester of the recovery fixes.

**Symptom.** After `node replace n1 n2`, with n2 lost or never installed, `cluster restore` on n1 failed with "node n1 is not one of the controllers [n2]". The previous release accepted it.

**Cause.** A restore took the nodes from the node's own log, even if that log had removed the node.

**Fix.** The log's nodes are kept only if the restored node is a controller among them. The restore also ignores an own log that this release
cannot read or apply, which ended it with an exception.

**Test.** `ControllerRestoreTest.removedControllerRestoresABackupThatListsIt` and `restoreReplacesALogOfALaterFeatureLevel`.
