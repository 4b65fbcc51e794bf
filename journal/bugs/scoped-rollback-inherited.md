# A token of one site rolled back sites that copied the promotion

**Found by** a model tester of the API part.

**Symptom.** A rollout was promoted in one site, and a new site copied it. The first site's token rolled the rollout back, and
200 robots of the new site changed their model.

**Cause.** `TokenScope` checked only the rollout's targets, and nothing for the token that had started it.

**Fix.** It also applies the rollback on trial, and checks every cohort outside the targets whose lineage changes. The
starter's exemption covers only the original targets. It first covered the copies too, once those joined the watch as targets;
`TokenHistoryTest` found that.

**Test.** `TokenScopeTest.rollsBackNoSiteThatCopiedThePromotion`, and `TokenHistoryTest`.
