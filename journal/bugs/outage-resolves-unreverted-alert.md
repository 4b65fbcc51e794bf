# An outage resolved the alert for unreverted robots

**Found by** a model tester of the manual, from the code.

**How it showed.** While a partition or the leader was missing, the gauge was omitted, so a firing `KoruRobotsNotReverted` resolved although the robots kept the model.

**Cause.** The gauge of a confirmed rollback is omitted too, and the rule could not tell the two apart.

**Fix.** `koru_rollout_gauges_complete` is 1 if a scrape has read every rollout that needs it. Until it is, a recording rule keeps the last count. `last_over_time` would not do: the final 0 appears in one scrape, which can be another scraper's.

**Test.** `alerts.test.yaml` and `UnrevertedGaugeTest.marksTheGaugesAsIncompleteWhileAPartitionIsDown`.
