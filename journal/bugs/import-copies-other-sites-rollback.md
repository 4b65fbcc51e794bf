# A cohort that was imported after a restore copied another site's rollback

**Found by** the project's own measurements: `RestoreRun` with the seeds 310022 and 303015.

**How it showed.** A model was promoted after the backup, and rolled back at one site. After the restore, the repeated import of a cohort at another site took its robot off that model.

**Cause.** It was a regression of [copying cleared histories](import-before-baseline-loses-history.md). All of them ended with the same model, so the largest cohort was copied, with the revocation that a gateway had returned for it.

**Fix.** The revocation of a model whose rollout the backup lacks is copied only if every cohort has it.

**Failed attempts.** Copying the history with the fewest revocations, or dropping every revocation that a target of the rollout lacks, also dropped the ordinary revocation of a rolled-back canary.

That left out a rollout that was active in the backup. From feature level 6, its revocation is copied only if every member has it.

**Test.** `ClearedHistoriesTest.cohortThatIsImportedBeforeTheBaselineCopiesNoRollbackOfAnotherCohort` and `importCopiesNoReturnedCohortRollbackOfARolloutThatWasActiveInTheBackup`.
