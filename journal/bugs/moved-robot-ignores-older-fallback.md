# A moved robot stopped although it stored an earlier model of its new cohort

**Found by** seed 65 of `SeedRunTest`, at `a039a952`.

**Symptom.** An offline robot was moved to a cohort that had rolled back the robot's known-good model. On reconnecting, it stopped until it had
the cohort's model and a grant. It stored a model that was in that cohort's history.

**Cause.** A directive named only the two newest fallbacks. The agent enters a model from another cohort only if the directive names it.

**Fix.** From feature level 4, a directive also lists the digests of the older, unrevoked history. It needs a new agent.

**Cost.** Up to five digests, or 335 bytes, per directive. Its effect on the time of a rollback was not measured alone.

**Tests.** `CohortHistoryTest`, whose seeded property now forbids a stop while any model of the history is stored, and `DesiredStatesTest`.
