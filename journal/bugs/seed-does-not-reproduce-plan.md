# `seed` did not reproduce the plan

**Found by** a model tester of the gate part.

**Symptom.** Takeovers between `plan` and `start` changed the canaries.

**Cause.** The first stage's pool followed baselines that include the current day.

**Fix.** A first fix took the pool from closed days, which still changed when a day closed between the two commands. A plan, and a start that states a seed, now draw from all working cohorts.

**Test.** `GateRunnerTest.startsWithTheCanariesOfItsPlanAfterTheHistoryHasChanged`, and `StageDrawTest.reproducesTheFirstStageWhateverTheCurrentDayAdds`.

**Cost.** With a stated seed, the first stage does not prefer busy cohorts, so its events arrive somewhat more slowly. That was not measured.
