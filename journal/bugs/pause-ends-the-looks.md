# A paused stage lost its exact tests

**Found by** a model reviewer, from the code.

**Cause.** A paused stage that one draw had not certified began its swap. That ended the draw's looks, and the pause prevented the swap's own draw.

**Fix.** The swap begins only when the rollout runs.

**Test.** `UntestedStageTest.keepsItsDrawWhileAPausePreventsASwap`.
