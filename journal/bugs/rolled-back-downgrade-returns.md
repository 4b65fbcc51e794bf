# A rolled-back downgrade returned without a retry

**Found by** the project's own random histories; the manual listed it as an exception.

**Symptom.** After v1 and v2, a downgrade to v1 was promoted and rolled back. A recall of v2 then put the revoked v1 on the fleet, without a confirmation or a page.

**Cause.** The oldest model stays a fallback although it is revoked, and becoming the known-good model lifted the revocation.

**Fix.** A recall skips revoked fallbacks. If none remains it stops the robots, so it needs `--confirm`, and the refusal names the alternative.

**What no fix can change.** A *rollback* of v2 still returns to v1, and now pages. The cohort has two models, and both were rolled back, so each of the three outcomes breaks a promise: keeping v2 leaves a harmful model on the fleet, stopping lets a false alarm halt the fleet, and v1 was rolled back. The log cannot tell a downgrade that was withdrawn because v1 is harmful from one that was withdrawn because v2 looked good again. v1 is the only outcome that undoes the decision which the rollback names. For the same reason, a downgrade that was only a candidate leaves its model's earlier promotion standing, and a rollback omits a cohort without any fallback: its robots can only keep the model or stop, and a confirmed recall chooses the latter.

**Test.** `RollbackControlTest.rolledBackModelDoesNotReturnWhenTheLastOtherOneIsRecalled` and `rollbackPagesIfTheOnlyOtherModelWasRolledBack`; `OperatorHistoryTest`.
`RevertKnownIssuesTest.rollbackDoesNotReturnToARolledBackDowngrade` is the expected failure.

**Cost.** Needs feature level 4. For the time before the decision is saved, see [recall-order-starts-revoked-fallback](recall-order-starts-revoked-fallback.md).
