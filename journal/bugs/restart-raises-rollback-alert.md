# Restarts could raise the rollback alert

**Found by** a model reviewer, from the code. One restart under Prometheus did not show it.

**How it showed.** A starting controller exported 0 decisions, and then the counts of its log. If a scrape saw that on every controller within 15 minutes, `KoruRollback` had its condition for an old rollback.

**Cause.** The counters existed before the replica had replayed its log.

**Fix.** They are registered once it has caught up.

**Test.** `ControllerMetricsTest.decisionCountersAppearOnceTheReplicaHasCaughtUp`.
