# An unsaved recall started a rolled-back model

**Found by** a model tester of the fixes to decisions. It remained from [rolled-back-downgrade-returns](rolled-back-downgrade-returns.md).

**Symptom.** After v1 and v2, a downgrade to v1 was promoted and rolled back. A confirmed recall of v2 without a majority put the robots on v1, although a recall never returns to a revoked model.

**Cause.** Only the state machine skipped revoked fallbacks. An agent that obeyed the order entered any stored fallback.

**Fix.** The agent records whether a fallback is revoked, and skips it for a recall of feature level 4. Below that level the saved recall returns to it, so the order does too. A first attempt took the revocation from the latest directive. It failed on the real system, because a gateway sends each revocation once per connection.

**Test.** `RevertOrderTest.recallSkipsARevokedFallbackFromTheFourthLevel`.

**Cost.** A new field in the agent's state. Agents of earlier releases behave as before, and so does one that got the revocation while the model was not among its two stored fallbacks, until it reconnects.
