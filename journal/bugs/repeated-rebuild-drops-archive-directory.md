# A repeated rebuild dropped `archive_directory`

**Found by** a model tester of the operator's part, from the code.

**Symptom.** After a kill of `cluster rebuild`, its repetition created nodes without an archive, whose expired reports would be deleted.

**Cause.** The first attempt had moved the old `node.yaml` to `nodes-before-*`.

**Fix.** The rebuild reads each node's newest `node.yaml`, also there.

**Test.** `InterruptedCommandsTest.repeatedRebuildKeepsTheArchiveDirectory`.
