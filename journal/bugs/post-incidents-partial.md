# `report post-incidents` said that nothing changed after counting 1,000 incidents

**Found by** model testers of the api and reports parts.

**How it showed.** An unknown robot after row 1,000 gave exit code 2 and `refused: true`.

**Cause.** The command posts batches, and a later batch's refusal became its result. `model register --label` had the same mistake.

**Fix.** Once a step has taken effect, a refusal becomes exit code 7, with a message that names the effect.

**Test.** `CommandOutcomesIT.refusalOfALaterBatchOfIncidentsIsNoRefusalOfTheFile`.
