# A timeline credited a switch to a decision that followed it

**Found by** a model in the role of a user. The switch onto a flooding model was credited to the `probe_start` of 1.6 s later.

**Cause.** The cause was the last fitting decision up to 2 s after the change, a margin for the clocks. A probe's start fits both directions.

**Fix.** Of the decisions since the cause of the previous change, the last one before the change prevails if it has only one direction, and else the first within the margin.
That also covers a promotion just after a switch, and a rollback or clearance just after a probe's revert.

**Test.** `SavedDecisionsTest.timelineNamesTheDecisionThatTheRobotObeyed`.

**Remains.** Two decisions within the margin are told apart by their order alone.
