# Exports of an archive repeated a report that was resent after a recovery

**Found by** a model developer and a model tester of the operations part, from the code.

**How it showed.** In a unit test, a report with two arrival times was in the exports of two windows. After a rebuild that undid a split, one export had it twice.

**Cause.** Duplicates were removed per partition, and after the window was applied.

**Fix.** They are removed across partitions, and the first arrival decides the window. The cluster itself cannot do that: a survivor that never received a report has the same state whether or not the lost majority had stored and exported it, and must store it in the second case.

**Test.** `ArchiveReaderTest.reportThatIsResentAfterARecoveryIsInOneWindow`.

**Cost.** An export decodes the segments that a recovery has superseded even if they are outside its window. After a rebuild or a recovery from an empty disk, those are all earlier ones.

**Remains.** The cluster's own exports. `ReplicaRecoveryTest.reportThatIsResentAfterARecoveryIsInOneExportWindow` is the expected failure.

**Why no fix exists.** Take two histories. In one, the lost majority stored a report and exported it, and the robot got no acknowledgement. In the other, the report
never arrived. The survivor and the robot have the same state in both, and the robot sends the report again. The next window must omit it in the first history, and
contain it in the second. Only exporting what every replica has would exclude the first. That refuses all exports while one node is down, and does not help a recovery from an empty disk.
A consumer can remove the repetition by robot, boot id and sequence number.
