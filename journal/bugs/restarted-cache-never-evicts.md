# A site cache that restarted often deleted no model

**Found by** a model reviewer, from the code, and a model tester of the clients part.

**Symptom.** It kept more than its 8 models, without a bound if it restarted before each ninth.

**Cause.** The list of requested models was only in memory.

**Fix.** The cache saves that list whenever it gains a file.

**Test.** `ModelTransferTest.siteCacheKeepsEightModelsAcrossRestarts`.

**Cost.** One fsynced write for each new file.
