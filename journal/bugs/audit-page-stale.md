# The audit page never refreshed

**Found by** a model tester of the dashboard.

**How it showed.** It showed neither new entries nor a banner, and stayed after its token was revoked.

**Cause.** It read the log once.

**Fix.** It polls the selected page and filter like every other panel. A first version emptied the table at each change of the filter, which `dashboard-actions.test.js` caught.

**Test.** `dashboard-freshness.test.js`.

**Cost.** One read a second per open audit page.
