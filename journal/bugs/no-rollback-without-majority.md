# A page that was opened without a majority could not roll back

**Found by** a model tester of the dashboard.

**How it showed.** With two of three nodes killed, a rollout's page on the survivor was empty, although `koru rollout rollback` worked.

**Cause.** The button needed the rollout's status and the token's role, and both reads need a majority.

**Fix.** If the rollouts cannot be read, the page shows the command and a form that rolls back by name, wholly or for one site. Other pages link to it. While the role is unknown the buttons are shown, and the controller checks it.

**Test.** `dashboard-outages.test.js`.
