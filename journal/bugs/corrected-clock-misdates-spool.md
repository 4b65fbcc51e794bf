# A wall clock that was corrected before a reboot misdated the spool

**Found by** a model tester of the fixes, from the code.

**How it showed.** In a unit test, a robot's clock was an hour wrong at its first report, and right at its second. After a power loss, the first was dated an hour early, or both were out of order.

**Cause.** Each saved block had the wall time of its write, until the next compaction.

**Fix.** A step of the wall clock by over 2 s causes a compaction, which dates all blocks by the new time.

**Test.** `SpoolClockTest.correctionOfTheWallClockRedatesTheSavedReports`.

**Regression.** `AgentFaultTest` then found a power loss inside such a compaction. The spool's index still listed the acknowledged blocks that the compaction had dropped, so the next agent
sent a gap for them, which the cluster ignores. Any compaction had that window. It now first reduces the index to the ranges that remain, for one more write.
