# `cluster rebuild` failed after `reissue-certificates`

**Found by** a model tester of the operator part.

**Symptom.** It exited with 2 and named the `node.yaml` of a lost server.

**Cause.** The reissue leaves directories with only credentials, and the rebuild read a configuration from every directory.

**Fix.** Only a directory with `node.yaml` is a node directory, also for `cluster start` and `stop`. `node add` can be repeated
over what an interrupted call left.

**Test.** `ClusterDirectoryTest.credentialsOfAMovedNodeAreNoNodeDirectory`, and the rebuild in `ClusterRecoveryIT`.
