# An export of a past window lacked reports that appeared in it later

**Found by** a model tester of the reports part.

**How it showed.** While the bulk lane was stopped, a window had 10 rows 15 s after its end, and 110 later. Exports of consecutive windows missed 100 reports.

**Cause.** A row had the time of its arrival at the gateway, however long its batch then waited. An export also ignored entries that were proposed but not committed.

**Fix.** A row has the time of its log entry, and its age includes the wait. That time does not decrease when a new leader's clock is up to 5 minutes behind. An export begins with a log entry of its own.

**Test.** `ArrivalTimeTest`, `ReportExportTest.exportIncludesAnEntryThatIsNotCommittedWhenItBegins`.

**Cost.** Feature level 3. `received_at` is later, and `age_millis` larger, by the wait. Each export writes one empty log entry per partition.
