# The dashboard showed other scopes' decisions, and ignored probes and later rollouts

**Found by** a model tester of the dashboard. An open probe's chart had four "probe clear" marks, and 600 robots were "assigned the model" while 73 ran it.

**Cause.** A chart marked every decision. The map and the counts came from the rollout's own decisions, which omit a probe's periods and later rollouts.

**Fix.** `selectDecisions` keeps those about the chart's test, its cohorts or the whole rollout. The status has the counts of what is assigned now, which `rollout status` prints too, and a cohort
names the rollout that has it on the old model.

**Test.** `watch.test.js`, `FindingsTest.assignedCountsOmitTheOldArmOfAProbeAndTheCanariesOfALaterRollout`.
