# A second restore kept the nodes of an older backup

**Found by** a model reviewer of the recovery fixes, from the code.

**Symptom.** After the mistaken restore of an old backup on an empty disk, the restore of a later one lacked the nodes that had joined between them.

**Cause.** The node's own log had a later generation, and so counted as more recent.

**Fix.** A log that does not continue the backup supplies the nodes only if the backup has no later change of them.

**Test.** `ControllerRestoreTest.restoreOfALaterBackupIgnoresTheNodesOfAnEarlierOne`.
