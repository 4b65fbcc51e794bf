# Four faulty robots rolled back a good model when the shift ended

**Found by** a model tester of the gate's fixes, before the flood rule was released.

**Symptom.** One robot at each of four sites reported a safety stop in every second, on any model. Twelve seconds after the fleet stopped working, `gross_harm` rolled back the promoted model.

**Cause.** `FloodRule` compared the flooding robots, idle or not, with the working robots. Without working robots, one was enough for a cohort, and four for the fleet.

**Fix.** One robot floods only a cohort of one or two. A wider scope also needs a tenth of the robots that report or usually work. Idle robots still count as flooding, because a model can halt the robots that it floods.

**Test.** `FloodRuleTest.keepsTheCandidateWhenOnlyFaultyRobotsRemainAfterAShift`, and `rollsBackAFloodThatHaltsTheRobots` for the opposite case.

**Cost.** If under a tenth of a scope works, its flood is found per cohort, by probes, and only in cohorts with two flooding robots.
