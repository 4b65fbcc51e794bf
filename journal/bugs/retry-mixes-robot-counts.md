# A retry's worst robots included the events of the earlier rollout

**Found by** a model in the role of a user: 6 reported events, beside 150 for one robot.

**Cause.** A partition counted a robot's events by model.

**Fix.** The view lists each active rollout of a model that had an earlier one. When a partition first sees it, it moves the targeted robots' counts of that model to another id, which
the earlier rollout's queries use. Clearing them would have emptied the ranking of an earlier rollout that is still watched, or was retried before its ranking was saved.

**Test.** `WorstRobotsTest.retryAndItsEarlierRolloutKeepTheirOwnCounts`.

**Cost.** It needs feature level 7. Reports of the earlier rollout that arrive after the start of the retry count for the retry.
