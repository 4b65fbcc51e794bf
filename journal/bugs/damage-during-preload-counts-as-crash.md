# A model file that was deleted during `preload` went to `activate`

**Found by** a model tester of the clients part.

**Symptom.** The failure of either hook counted as a crash of the model.

**Cause.** The agent checked the files only before `preload`, which can wait for minutes.

**Fix.** It compares their fingerprint afterwards too, and downloads a damaged model again.

**Test.** `HookSwitchTest.modelThatIsDamagedDuringItsPreloadNeitherRunsNorFails`.
