# `seed` did not reproduce the plan

**Found by** a model tester of the gate part.

**Symptom.** Takeovers between `plan` and `start` changed the canaries.

**Cause.** The first stage's pool followed baselines that include the current day.

**Fix.** The plan stores a rate from closed days for that purpose.

**Test.** `StageDrawTest.reproducesTheFirstStageWhateverTheCurrentDayAdds`.

**Cost.** With under a day of history, the pool is random.

**Remains.** A day that closes between the two commands can still change the pool. The manual says so.
