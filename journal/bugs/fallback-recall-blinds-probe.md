# Recalling the previous model blinded a probe

**Found by** a model tester of the core part.

**Symptom.** The harmed site returned to the suspected model, while the gate believed that it was on the old one.

**Cause.** The recall cleared the arms in the rollout, but not in the gate's records, and the gate sends only changes.

**Fix.** `SavedRollout` lists the cohorts without an arm, and the gate assigns theirs again. The probe continues against the next fallback.

**Test.** `GateInventoryTest.continuesAProbeAfterTheRecallOfItsOldModel`.

**Cost.** The cohorts are assigned the suspected model for the time of one step.
