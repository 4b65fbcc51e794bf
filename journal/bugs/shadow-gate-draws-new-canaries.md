# After a take-over, a shadow gate gave a rejected model to new cohorts

**Found by** a model tester of the gate part.

**Symptom.** A hotfix took the only canary, and the gate drew another.

**Cause.** The redraw for lost canaries checked neither shadow mode, pilots nor probes.

**Fix.** It waits for open probes. In shadow mode and in a pilot stage, the gate holds and pages.

**Test.** `StageDrawTest.replacesLostCanariesExceptInShadowModeAndPilotStages`.

**Cost.** None.
