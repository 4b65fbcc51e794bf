# `gate replay` judged a first stage as the certifying one

**Found by** a model tester of the gate part.

**Symptom.** A harmless recording was held for a soak of 30 minutes and for limits that its plan did not state.

**Cause.** The replayed stage was the widest with controls in its spec.

**Fix.** The spec has an unused stage after it.

**Test.** `GateReplayTest.passesAGoodFirstStageWithoutCertifyingIt`.

**Cost.** None.
