# After a restore, a cohort that was imported before the baseline ignored a rollback

**Found by** a model tester of the operator's part.

**Symptom.** The operator imported a site that the backup lacked, and then declared the baseline. A rollback of that model succeeded, and the site's robots kept it.

**Cause.** A new cohort copied only a history with a known-good model, and the restore had cleared them all. The baseline then gave it one model, without a fallback or a promotion.

**Fix.** The rules of inheritance also consider cleared histories. The copy stays cleared, so it assigns no model before the baseline.
It is marked as a copy, because the cohort may also have had a lost promotion, whose rollback must cover it.

**Test.** `ClearedHistoriesTest.cohortThatIsImportedBeforeTheBaselineCopiesTheHistoryOfItsClass`.

**Cost.** A log rule and a state field of feature level 5.
