# No alert covered robots that kept a recalled baseline

**Found by** a model tester of the clients part.

**How it showed.** A robot was offline when its baseline model was recalled. It kept the model, and no gauge counted it.

**Cause.** The gauge of unreverted robots is per rollout, and a baseline has none.

**Fix.** `koru_recall_unreverted_robots` counts the robots whose last reported model is recalled, for baselines and models without a rollout. `KoruRecalledModelRunning` fires on it. Other models stay with their rollout's gauge, which knows when a lease has expired.

**Test.** `UnrevertedGaugeTest.countsRobotsOnARecalledModelThatNoRolloutCovers` and `alerts.test.yaml`.

**Cost.** One more read of the state per scrape.
