# A rolled-back downgrade returned without a retry

**Found by** the project's own random histories; the manual listed it as an exception.

**Symptom.** After v1 and v2, a downgrade to v1 was promoted and rolled back. A recall of v2 then put the revoked v1 on the fleet, without a confirmation or a page.

**Cause.** The oldest model stays a fallback although it is revoked, and becoming the known-good model lifted the revocation.

**Fix.** A recall skips revoked fallbacks. If none remains it stops the robots, so it needs `--confirm`, and the refusal names the alternative.

**A rollback of v2 still returned to v1**, with a page. The cohort has two models, and both were rolled back, so each outcome costs something:

| Outcome | Cost |
|---|---|
| Return to v1, as up to level 6 | A rolled-back model runs again without a retry or a gate, even by an automatic decision |
| Stop the robots | A false alarm halts the fleet |
| **Keep v2, and refuse** | v2 is neither watched nor revertible, like any model without a fallback |

**Second fix.** A revoked model leaves the history. The rollback of the promoted downgrade pages that v2 has no fallback, so the operator learns it
before any harm, and can retry v1 or roll out another model. A confirmed recall still stops the robots. The same holds for a downgrade that a later promotion had
superseded, for a history that a baseline resumes, and for a state at its upgrade. A downgrade that was only a candidate revokes nothing, and leaves the earlier promotion standing.

**Test.** `RollbackControlTest`, `ClearedHistoriesTest.baselineResumesNoRolledBackDowngrade`, `OperatorHistoryTest` and `RevokedModelTest`. The expected failure
had demanded that the robots run neither model, which only a stop satisfies. Its replacement demands the refusal, and that no robot switches or stops.

**Cost.** Log rules of levels 4 and 7. The second fix undoes [an earlier one](restore-drops-last-fallback.md): after a restore, the returned rollback of a downgrade removes its fallback even if it was
only a candidate, because its promotion may be lost. For the time before a recall is saved, see [recall-order-starts-revoked-fallback](recall-order-starts-revoked-fallback.md).
