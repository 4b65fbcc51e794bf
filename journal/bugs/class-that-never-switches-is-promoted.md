# A class that could not switch was promoted untested

**Found by** a model reviewer, from the code.

**Symptom.** If no robot of a small task or hardware revision reached the candidate, every stage still passed.

**Cause.** `not_on_candidate` checked only the share of all canaries.

**Fix.** A stage of over 25% also holds while a class has three reporting robots that are assigned the candidate, and none that has run it.

**Test.** `UntestedStageTest.holdsForAClassThatNeverRunsTheCandidate`.
