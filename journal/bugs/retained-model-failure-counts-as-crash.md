# A retained model that failed to load counted as a crash every 10 s

**Found by** a model reviewer, from the code.

**Symptom.** A robot without memory for two models reported crashes of a model that it was not asked to run, which in a probe is the
promoted one.

**Cause.** The agent treated every `failed` request alike.

**Fix.** The agent stops asking that control process to retain the model, and tells the gate nothing. A later switch to the model loads it,
and that failure counts.

**Test.** `SocketControlProcessTest.retainedModelThatFailsToLoadIsNoCrashAndIsNotLoadedAgain`.
