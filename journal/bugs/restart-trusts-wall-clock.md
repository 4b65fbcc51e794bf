# Controllers that restarted with wrong clocks ended the watch and misdated events

**Found by** a model reviewer, from the code.

**Symptom.** After a restart with wall clocks 10 minutes ahead, a critical event from before the promotion rolled nothing back. With 40 minutes, a watch of 30 minutes ended at once.

**Cause.** Only the wall clock measured the time since the last step.

**Fix.** Partition leaders publish their monotonic clocks, and each step saves its offsets from them. Every gateway and ingest node also sends its machine's monotonic clock, which outlives its process, under the kernel's boot id. A restarted controller uses one that has run since. If there is none, the time from the wall clock counts toward no watch, warm-up or probe timeout.

**Test.** `GateClockTest.partitionThatOutlivesTheControllersDatesEventsDespiteWrongWallClocks`, `machineThatOutlivesAllProcessesDatesEventsDespiteWrongWallClocks` and `restartWithWallClocksAheadDoesNotShortenTheWatch`; `UnverifiedTimeTest`.

**Cost.** About 20 bytes per count update and heartbeat, and per partition and machine in a step, for at most 16 of each. Earlier releases ignore these fields.

**No fix is possible if every machine reboots.** An outage of 10 minutes with right clocks, and a quick restart with clocks 10 minutes ahead, leave the same data. An event that is 2 minutes old follows the promotion in the first case, and precedes it in the second. `ControllerKnownIssuesTest` keeps that case.
The same holds for an event that a robot spooled before its own reboot, and for a posted one: a wall clock is their only date.
