# A stated limit ignored rare classes and metrics

**Found by** the project's own measurements. **Partly open.**

**Symptom.** A stage with `max_fleet_rate_ratio` passed a model with many times the safety stops, if they were too rare to certify the limit.

**Cause.** Such a test was left to the watch, whatever the stage's own counts showed.

**Fix.** The stage holds, for up to 48 h after its soak, while those counts point to a ratio beyond the limit. The odds must be 20 to 1 for each omitted test.

**Test.** `StatedLimitTest`.

**What no fix can do.** In `StageKnownIssuesTest`, 288 robots have 0.001 safety stops an hour each, and the 72 canaries four times that. They expect 0.5 events in the hour
that the takeovers need, so most runs have none. Those runs have the same data as a fleet that never reports the metric, whose good models must pass. Certifying x2 takes
about 400 events in these arms, or eight weeks. Holding for every omitted test would therefore stop each rollout of a fleet with one rare metric. `rollout plan` lists such tests.

**Cost.** If counts are Poisson, at most 5% of good stages that state a limit wait longer.
