# A posted incident got a later cohort if its robot had sent no frame to the partition

**Found by** a model tester of the reports part, from the code.

**How it showed.** In a unit test, the partition had no record of such a robot's move, so an incident from before it counted for the new cohort and site.

**Cause.** Moves were recorded only for robots that had a row, which their first frame created.

**Fix.** A move creates the row.

**Test.** `MovedRobotTest.incidentOfARobotThatSentNoFrameHasTheCohortOfItsTime`.

**Cost.** Feature level 4.
