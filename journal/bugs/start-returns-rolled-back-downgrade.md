# A plain start returned a rolled-back downgrade to a cohort

**Found by** a model tester of the decisions part.

**Symptom.** A downgrade was rolled back at one site and promoted elsewhere. A later ordinary rollout gave that site the model again.

**Cause.** A model that remains as a fallback is not revoked, and `StartValidator` looked only at revocations and at the model's latest rollout.

**Fix.** A start also needs `retry` if a rollout of the model was rolled back in a target, or in the cohort whose history the target copied, and no later one promoted it there.

**Test.** `RollbackControlTest.rolledBackDowngradeNeedsARetryAlthoughItRemainsAFallback`, and `OperatorHistoryTest` with the same rule in its reference model.

**Cost.** Needs feature level 3.
