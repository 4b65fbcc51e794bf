# The events of a robot that moves into a partition during its outage count for no cohort

**Open.**

**Found by** `GateCountRun`, in 3 of 100 seeds (8835, 8836 and 8876), once it had outages of all partitions. A change to the fault schedules changes these seeds.

**How it shows.** After the outage, every controller has up to 11 events fewer than the robots, including critical ones. The reports are stored, and the totals are right.

**Cause.** The partition marks the reports as scored while their robot has neither a cohort nor a departure there. The controllers then drop the gateways' counters for these reports. The traces show two ways to that state:

1. The partition applies the missed imports one entry at a time, and the robot's reports come before the entry with its move (8836).
2. The robot moved in and out again during the outage, and the partition never gives it a cohort (8835). `MissedImports.undoLaterImports` only changes robots that the target inventory has.

**Tried.** Leaving such a summary to its raw reports, and holding those for 3 s. All three seeds still failed, so it was not kept.

**Next.** Propose no batch until the missed imports are applied, and include each robot that they moved through the partition.

**Test.** `ArrivingRobotTest` shows the first way in the state machine.
