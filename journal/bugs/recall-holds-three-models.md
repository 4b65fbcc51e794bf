# A recall during a finished preload held three models

**Found by** a model reviewer, from the code.

**Symptom.** Both clients exceeded their documented two models without an abandoned load.

**Cause.** They kept the preloaded model while they loaded the new fallback beside the running one.

**Fix.** They release it first, and load it again later.

**Test.** `test_recall_releases_the_preloaded_model_before_it_loads_the_fallback`; `test_recall_during_a_preload_holds_two_models` in C.
