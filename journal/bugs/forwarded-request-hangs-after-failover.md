# A paused leader blocked a follower's report queries after the failover

**Found by** a model tester of the record part.

**How it showed.** Eight forwarded queries held every export thread of a healthy follower for 10 min.

**Cause.** Nothing ended a forwarded call before its read timeout.

**Fix.** Forwarded calls have the [same watchdog](upload_hang.md) as those of clients. Cancelling them at a change of leader was rejected: a leader that hands over, as in `node remove`, still answers.

**Test.** `FrozenServerTest.everyKindOfRequestEndsIfTheLeaderFreezes`.
