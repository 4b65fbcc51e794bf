# A refused `node add` rewrote `client.yaml`

**Found by** a model tester of the operations part.

**Symptom.** After exit code 5, the profile named `admin.token` instead of the operator's own file.

**Cause.** The profile was generated before the request, and again to undo it.

**Fix.** It changes only after a success, and [only in its endpoints](node-commands-drop-edits.md).

**Test.** `ClusterDirectoryTest.refusedAdditionLeavesTheClientProfileUnchanged`.
