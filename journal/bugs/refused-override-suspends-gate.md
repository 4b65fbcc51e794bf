# Refused overrides kept the gate from saving steps

**Found by** a model tester of the API part, from the code.

**Symptom.** A token without the right to override repeated the request, and the gate neither advanced nor probed meanwhile.

**Cause.** The stage was drawn before the policy was checked, and the gate waits for 1 s after a draw for an operator.

**Fix.** The policy is checked before the draw as well.

**Test.** `RolloutRulesTest.refusedOverridesDoNotSuspendTheGate`.
