# After a rebuild, the watch of a lost rollout probed a good model

**Found by** a model tester of the controller's fixes. It was a regression of [that watch](lost-promotion-not-watched.md), and was never released.

**Symptom.** The baseline preceded the import of the history. In a fleet with far more than one incident per robot-hour, probes took robots off a good model within two minutes. No rollback was seen.

**Cause.** The leader planned the watch at once, with the default rate. A rollout learns the rates from its controls, but a watch has none. The cohorts of a later baseline joined without their history too.

**Fix.** The leader plans the watch once most of its robots have a history, from an import or from [two working minutes](rebuilt-watch-ignores-flood.md). A later baseline discards the plan, so the next one covers its cohorts.

**Test.** `ControllerRestoreTest.watchAfterARebuildKeepsAGoodModelWhoseRateIsFarAboveTheDefault` and `cohortsOfALaterBaselineAreWatchedAgainstTheirOwnHistory`.

**Cost.** Until then nothing is judged, as `koru rollout explain` says. Without an import, the model's own first minutes become its history.
