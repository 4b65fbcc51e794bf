# Replacing the nodes of an earlier release halted a partition

**Found by** a model tester of the operations part.

**Symptom.** Three ingest nodes were replaced by ones of this release. The feature level rose while the removed nodes were still the voters, and all three halted with the only copies.

**Cause.** The leader asked only the nodes of the topology for their levels.

**Fix.** The level rises only while every member of the controllers' group and of each partition is a listed node.

**Test.** `FeatureLevelTest`.

**Cost.** The level waits for one replica of every partition to answer.
