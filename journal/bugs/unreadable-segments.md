# Exports timed out on a lost segment, and unreadable files lingered

**Found by** model reviewers of the report storage, in the simulated cluster.

**How it showed.** An export of a segment that no member had timed out if another ingest node was frozen, and called it lost if that node was down. A corrupt, expired file stayed after a peer had archived its copy. 33 files that had failed one read took 325 s to return.

**Cause.** Nodes outside the group were asked in turn with a timeout of 30 s. Expiry looked only at readable files. One unreadable file was retried every 10 s.

**Fix.** Those nodes are asked at once, for 3 s, and the error says that no reachable node has a copy. Expiry also visits unreadable files. Retries continue until one fails. A corrupt file that no archive has still keeps a departed replica on disk, because it may be repairable. A page token with a negative offset, which bypassed the filters, is now refused.

**Test.** `ReportExportTest.frozenNodesOutsideTheGroupDoNotHideALostSegment` and `refusesATokenWithANegativeOffset`; `SegmentStoreTest.deletesACorruptExpiredFileOnceAPeerHasArchivedItsCopy` and `findsAllFilesAgainWithinOneScrubPeriodOfATransientFailure`.

**Cost.** None.
