# `report post-incidents` could fail against a server of an earlier release

**Found by** a model tester of the fixes to reports and commands.

**How it showed.** A valid file of over 1,000 rows was not posted, and the exit code was 7. No release had this bug.

**Cause.** Such a server answers the preview with `not_found` without reading the body, which can reset the connection. After a lost response, the client reports every failure as an unknown outcome.

**Fix.** The command also skips the preview if its outcome is unknown. A preview has no effect.

**Test.** `PostIncidentsCommandTest.serverThatClosesTheConnectionOfThePreviewReceivesEveryBatch`.

**Cost.** If a preview gets no answer and a later row is invalid, the earlier batches count. The exit code is then 7, and the message names them.
