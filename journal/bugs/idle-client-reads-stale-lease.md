# After idle minutes, a control process acted on an outdated assignment

**Found by** a model tester of the clients part.

**How it showed.** A control process waited 8 minutes for a task while another process reported. It then found its lease expired, reverted, and was counted as a crash.
In another run it entered a model that had been recalled a minute earlier.

**Cause.** Renewals filled the socket's buffer. The client emptied it, and took its last line for the latest assignment before the agent's writer had woken.

**Fix.** After 30 s without a read, both clients send `get_status`, and read up to its answer. The agent counts no failure for a revert within 20 s of a blocked write.

**Rejected.** Fewer renewals for a silent client would end the lease of one that reads but has nothing to send. Java cannot ask a socket how much is unread.

**Test.** `test_waits_for_the_latest_lease_after_a_long_pause`, its C version, `SocketBacklogTest` and `SocketControlProcessTest.revertOfAClientWithABacklogEndsTheLeaseFirst`.

**Cost.** One round trip after such a pause. A client of an earlier release can still use the outdated assignment until its next call; the robot has confirmed no rollback by then.
