# The events of a robot that moved during a partition's outage counted for no cohort, or for its former one

**Fixed.**

**Found by** `GateCountRun`, in 3 of 100 seeds (8835, 8836 and 8876), once it had outages of all partitions. A change to the fault schedules changes these seeds.

**How it showed.** After the outage, every controller had up to 11 events fewer than the robots, including critical ones. The reports were stored, and the totals were right.

**Cause.** The partition inferred a report's cohort from the moves that it had applied, and from when it had applied them. That fails in three ways:

1. The robot's reports come before the entry with its move (8836).
2. The robot moved in and out again during the outage, and the partition never gives it a cohort (8835).
3. A move within the partition is dated at the end of the outage, so the outage's events count for the former cohort. The run compared only the fleet's sums, and could not show this.

**Options.**

| Option | Result |
|---|---|
| Leave such a summary to its raw reports, and hold those for 3 s | All three seeds still failed |
| Propose no batch until the missed imports are applied | Not built. It leaves the third way, fails beyond the 64 imports that a view keeps, and makes storage wait for the controllers |
| Put the cohort in `Attribution` | Not built. A batch's table of models would have an entry for nearly every row |
| **Summaries and spooled blocks name their cohort** | The robot sends it once per connection and move. A row of the log grows by 1 to 3 bytes |

**Fix.** The gateway translates the robot's stable cohort id. The partition counts the events for that cohort, and refuses the row until it has the cohort.
For an agent of `9eedafde`, the gateway names the present cohort of reports up to 2 s old. Its older ones still depend on the inference.

**A second bug.** Seed 20102 then counted six summaries twice. A restarted gateway's view lacked both a split and the robot's new cohort. It sent the summaries without
a cohort to the parent, which counted them for the robot's former one, and the robot sent them to the child as well. Such a gateway now names a cohort that every partition refuses.
An agent of `9eedafde` names none, so its summaries can still count twice in that case.

**Tests.** `ArrivingRobotTest` has eight orders of moves and reports, for each of the three forms of a report. `GateCountRun` now compares every cohort.
