# A history import accepted rows up to a day in the future

**Found by** a model tester of the clients part.

**How it showed.** A row that started in 20 hours was imported.

**Cause.** The check allowed the longest period of a row as clock skew.

**Fix.** It allows 5 minutes, as for posted incidents.

**Test.** `ReportServiceTest.historyOfTheComingHoursIsRefused`.
