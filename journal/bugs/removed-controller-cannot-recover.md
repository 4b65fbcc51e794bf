# A removed controller could not be the survivor of a recovery

**Found by** a model reviewer of the recovery fixes, from the code.

**Symptom.** `cluster recover --controller` was refused on a removed node, even if it had the last copy of the state.

**Cause.** Its log no longer listed it as a controller.

**Fix.** The recovery adds the node again.

**Test.** `ControllerRestoreTest.removedControllerRecoversAsTheOnlySurvivor`.
