# After a restore, the rollback of a downgrade left a promotion without a fallback

**Found by** a model tester of the operator's part, from the code.

**Symptom.** v2 was promoted over the baseline v1, and a downgrade to v1 was rolled back. After a restore and the baseline of v2, v2 had no fallback: its watch had ended, and its rollback was refused.

**Cause.** A rollback keeps a cohort's oldest model as a fallback, even if it revokes it. A baseline resumed the history without any revoked model.
A returned order also revokes the model of a downgrade that was never promoted, because the promotion may be lost.

**Fix.** If the resumed promotion has no other fallback, the baseline keeps the revoked baseline that began the history. The watch lasts until then. The model stays revoked until a rollback returns to it, which pages.

**Rejected.** Sparing the model in the returned order would leave the robots of a promoted downgrade on it.

**Test.** `ClearedHistoriesTest.returnedOrderOfADowngradeKeepsTheLastFallbackAndTheWatch` and `baselineKeepsTheRevokedLastFallbackOfTheBackup`.
`RestoreHistoryTest` forbade every revoked fallback. It now allows this one where the lost state had it too, and demands that the rollback works. 2,000 seeds passed.

A cohort that was imported before the baseline, and a restore of a backup from that time, still dropped every revoked model, so their rollback was refused. Both now keep them
(`ClearedHistoriesTest.cohortThatIsImportedBeforeTheBaselineKeepsTheRevokedLastFallback`).

**Cost.** Log rules of feature levels 5 and 6.
