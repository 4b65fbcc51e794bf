# An imported robot stayed not found

**Found by** a model tester of the dashboard.

**How it showed.** The page of an unknown robot kept its error after the robot was imported.

**Cause.** The poll replaced the page with the error, and nothing showed the page again.

**Fix.** The poll that showed the error restores the page when it succeeds, for robots, sites and cohorts.

**Test.** `dashboard-freshness.test.js`.
