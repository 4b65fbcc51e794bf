# A new cluster started with the log rules of feature level 2

**Found by** the project's own measurements: the reproducer of [small-imports-skip-gate](small-imports-skip-gate.md) failed in a run that took only 5 s.

**How it showed.** An operator token put a model on 401 robots without a rollout. The script passed when it ran more slowly.

**Cause.** `cluster init` wrote level 2, and the leader raises the level only once every node is reachable. So each fix of a log rule was
inactive for a cluster's first seconds, and for as long as one of its initial nodes had not started.

**Fix.** `cluster init` writes its release's level to the `bootstrap` section of `node.yaml`, and formats with it. `node format` reads it there, so all initial nodes
compute the same state, and a section without it still gives level 2. The seeded simulation starts at level 2, to keep testing the raise.

**Test.** `ClusterDirectoryTest.newClusterHasTheLatestLogRulesBeforeAnyNodeRuns`.

**Cost.** A server of an earlier release refuses that `node.yaml`. It would have halted at the raise.
