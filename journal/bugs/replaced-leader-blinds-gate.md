# A replaced controller led without counts

**Found by** a model tester of the storage part.

**Symptom.** A removed controller won an election before its replacement ran, and a critical event rolled nothing back.

**Cause.** A removed leader stayed until every listed controller voted, but gateways and partitions connect only to listed
controllers.

**Fix.** It transfers leadership as soon as a listed voter is healthy. If there is none, it announces itself to every node, which
then connects to it.

**Test.** `MembershipTest.replacedLeaderTransfersLeadershipBeforeItsReplacementRuns` and
`LostNodeTest.restartedNodesFindALeaderThatOnlyAbsentNodesReplace`.

**Reproducer.** The tester's script waits until the status shows the removed node as the leader, so its set-up now fails. A variant
that reads the node's election from its log shows the bug in `7ed38c35`.
