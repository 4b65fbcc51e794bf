# A freeze window kept a damaged model from being restored

**Found by** a model tester of the leads part. A robot that had missed a promotion stayed out of service until the window ended.

**Cause.** Only the cohort's known-good model was repaired, and the window blocked the switch to it.

**Fix.** In a window, the robot also repairs a model that the cohort lists as a fallback. It discards a damaged one that is not
listed, after which the window no longer holds it.

**Test.** `KnownGoodVerificationTest`.
