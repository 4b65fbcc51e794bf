# Node commands discarded edits of `client.yaml` and `archive_directory`

**Found by** model testers of the operator and operations parts, from the code.

**Symptom.** `node add`, `replace` and `remove` reset the endpoints, authority and token file of `client.yaml`. A replaced or rebuilt node had no archive, so its reports expired unarchived.

**Cause.** Both files were generated from the list of nodes.

**Fix.** Only the controllers' endpoints change. A successor gets the `archive_directory` of a `node.yaml` that is still in the cluster directory. An edit on a lost machine is unknown to the
workstation, so both commands also say what to check.

**Test.** `ClusterDirectoryTest.keepsTheEditsOfTheClientProfileWhenNodesChange` and `replacedAndRebuiltNodesKeepTheArchiveDirectory`.
