# A token of one site recalled a model everywhere

**Found by** a model tester of the API part.

**Symptom.** A token with `--site berlin` recalled a model that no cohort had in its history. A robot of another site,
which ran it as its installed model, stopped.

**Cause.** `TokenScope` predicted the affected cohorts with its own copy of the rules. The prediction was empty, and every selector covers
the empty set. It also ignored the histories that a restore clears.

**Fix.** `TokenScope` applies the recall on trial. The cohorts whose history changes, and the targets of every rollout of the model, must
be within the selector, and there must be one. Every occupied cohort without a known-good model counts too.

**Test.** `TokenScopeTest`, and the random histories of `TokenHistoryTest`.
