# Signing out after a failover showed a connection error

**Found by** a model tester of the dashboard.

**How it showed.** With the serving node killed, Sign out led to the browser's error page.

**Cause.** It reloaded the page from that node.

**Fix.** `endSession` stops the polls and removes the token and its data in place. The page keeps the controllers' addresses for the next sign-in.

**Test.** `dashboard-outages.test.js`.
