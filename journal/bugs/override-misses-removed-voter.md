# The restart rule's override missed a removed node that still voted

**Found by** a model tester of the operations part, from the code.

**Symptom.** A replaced node restarted before its successor ran, while another node was down. The override succeeded, and the group stayed without a leader.

**Cause.** It addressed only the nodes of the topology.

**Fix.** It also addresses the members that the groups report, if the answering controller knows their addresses.

**Test.** `LostNodeTest.overrideReachesARemovedNodeThatStillVotes`.

**Cost.** One more round of status queries, which takes a second if a node is frozen.
