# A backup failed if a model was deleted while it ran

**Found by** a model tester of the operations part.

**Symptom.** Three of eight backups exited with 6, and advised registering the deleted model again.

**Cause.** The backup reads the state first and the files afterwards.

**Fix.** The controller answers "not found" at once for a file of no stored model, and the backup starts over.

**Test.** `ClusterServiceTest.backupFileOfADeletedModelIsNotFound` and `ClusterCommandsIT.backupStartsOverIfAModelIsDeleted`.
