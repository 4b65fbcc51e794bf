# A harmless component was rolled back for another's harm

Found by a model, in virtual time.

**Symptom.** With two flooding candidates on 18 robots, a third was rolled back in 18 of 200 trials. A flood of one of three watched models rolled back a harmless one in 26 of 30.

**Cause.** The rules that compare counts have no harmful candidate in their noise models, and their confirmations used withdrawals that the other gates shared.

**Fix.** A gate [attributes](../component-blame.md) such a finding first, and probes if another candidate explains it as well.

**Test.** `ComponentTrialTest.harmlessComponentOutlastsTwoHarmfulOnes` and `onlyTheHarmfulOneOfThreeWatchedModelsIsRolledBack`, and `ComponentBlameTest`.
