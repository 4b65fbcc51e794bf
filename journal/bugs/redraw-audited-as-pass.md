# The audit log recorded a redraw as a passed stage

**Found by** a model tester of the api part.

**Symptom.** It said "Stage 1 passed the gate" before any report had arrived.

**Cause.** Every step with an advance had that text.

**Fix.** A redraw is `rollout.draw`, with its own reason. The start and end of a probe, the start of a swap and an exclusion now have entries too.

**Test.** `GateInventoryTest.auditsARedrawAsADraw`.

**Cost.** None.
