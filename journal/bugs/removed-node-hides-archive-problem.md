# The status allowed discarding a removed node that had unarchived segments

**Found by** a model tester of the operations part, from the code.

**How it showed.** In a simulated cluster, the warning about a node's unusable archive ended with its removal. Only that node had its expired segments.

**Cause.** The status described only listed nodes and the members of a group.

**Fix.** A node's heartbeat says whether a replica that it no longer serves has segments that await archiving, and the status warns.

**Test.** `RemovedNodeArchiveTest`.

**Cost.** None.
