# Robots switched in a freeze window that began during an outage

**Found by** a model tester of the decisions part.

**Symptom.** The majority returned 30 s into a window, and waiting robots got a grant and switched.

**Cause.** A new leader confirmed grants at once, but saved the window only after its takeover wait and the next review.

**Fix.** A leader proposes the missed windows when it is elected, and confirmations wait for that proposal as they do for rollbacks.

**Test.** `FreezeDriverTest.newLeaderSavesAMissedWindowBeforeItConfirmsAGrant`.

**Cost.** After such an outage, grants and lease renewals resume after the takeover wait (1.1 s by default).
