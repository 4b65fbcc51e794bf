# A wall clock step across a robot's reboot misdates its timeline

**Found by** a model tester of the reports part, from the code.

**How it showed.** In a unit test, spooled reports of an earlier boot that were dated too early put their model into the timeline before the robot had it.

**Cause.** After a reboot only the robot's wall clock dates its spool, and the timeline takes each report's model at that time.

**Fix.** From feature level 5, the timeline ignores reports that follow a boot's last scored one, and are dated before its last contact. That contact is on the log clock, which stands still while
all replicas are down, so `TimelineClock` keeps its last 64 offsets from the wall clock. Without them the rule would also drop the true reports of such an outage.

**Test.** `ModelTimelineTest.misdatedReportsOfAnEarlierBootChangeNoEarlierPeriod` and `reportsOfAnEarlierBootDateAChangeDuringAnOutageOfThePartition`.

**Cost.** A backlog from before the last contact is ignored too, if the robot has not reported since and restarts before it has sent it.

**A step within the time without contact.** A robot that changed its model 100 s earlier, and one whose clock stepped forward by 100 s, sent the same. From feature level 7 the agent's
[activation log](../report-attribution.md#the-activation-log) has each period's distance from the last stored summary. An agent of `9eedafde` sends none, and keeps the error.
`ModelTimelineTest.changeWithoutAConnectionKeepsItsTimeDespiteAStepOfTheWallClock` and `OfflineTimelineTest` test it.
