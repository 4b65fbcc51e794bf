# An hourly export timed out on a full segment

**Found by** a model tester of the reports part.

**How it showed.** With 64 counters per report, summing one segment took over the 8 s that the controller waits, on every attempt.

**Cause.** A summed page covered a whole segment, whose size is limited in bytes but not in readings.

**Fix.** A summed page ends after about 4 million readings, and the next continues there.

**Test.** `ReportExportTest.sumsOfASegmentWithManyReadingsTakeSeveralPages`.

**Cost.** It applies from feature level 3, because an older leader would sum the segment again from its start.
