# The simulation ignored an explicit halt

**Found by** a model developer, in a test that a late exit of an agent fails a seed.

**How it showed.** The check rejected the exit, and the simulation went on.

**Cause.** The check's exception reached the task that had called `Environment.halt`. Its event loop took that for a second failure of a process that had ended, and dropped it. Only halts through an uncaught exception were checked.

**Fix.** The simulation throws the exception again as its next event. The product is unchanged.

**Test.** `VirtualRobotTest.rejectsALaterExit`.
