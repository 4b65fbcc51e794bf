# Several operator commands could not be repeated after a kill or a full disk

**Found by** model testers of the operator part, from the code, and by a test of every write.

**Symptom.** `cluster init` and `drill` refused their own unfinished directory. `node add` failed for ever on a key without its certificate. A cut write left `cluster.yaml` empty.
`node add`, `replace` and `remove` failed once the cluster had saved the change, and left `cluster.yaml` outdated. A backup's rename was not synced.

**Cause.** Files were overwritten in place, and nothing marked a step as unfinished.

**Fix.** YAML files are replaced atomically. A new cluster directory has a marker that becomes `cluster.yaml` last, and a directory with the marker starts over. The node commands succeed if the cluster's nodes already show their result.

**Test.** `InterruptedCommandsTest` and `ClusterCommandsIT.nodeCommandsCanBeRepeatedAfterTheClusterHasSavedThem`.
