# The agent could not start on its own full spool

**Found by** a model tester of the robot part. With `spool_capacity_mib: 10`, every start ran out of heap.

**Cause.** The whole file, the parsed blocks and their merged copies were in memory together.

**Fix.** The file is parsed through a window of 1.1 MiB, and blocks leave the loaded queue as they are merged. Beyond half of the
heap, the oldest become gaps.

**Test.** `AgentProcessTest`.
