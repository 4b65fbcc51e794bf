# `explain` listed healthy sites as the worst, and omitted the harmed one

**Found by** a model in the role of a user, with eight canaries of one robot, of which one failed every pick.

**Cause.** The worst sites of a measured metric were the lowest five of a probe's candidate arm, however healthy. The harmed robot was in the other arm. Its 147 takeovers counted as a few
events without an alarm, and only an alarm or a probe got a list.

**Fix.** The list also ranks the stage's canaries, and has only changes beyond the limit and the noise. An open probe keeps the list of its start: the sums are not kept by model, so
in a simulation a cohort without any completed pick left the list after 100 s on the old model. `explain` also names the worst for a metric far above its baseline,
and their ranking adds the logarithm of the events that the debounce dropped.

**Test.** `WorstScopesTest`, `SavedDecisionsTest.openProbeOfAMeasuredMetricKeepsTheWorstSitesOfItsStart`, `chart.test.js`.
