# The dashboard left a rollback with a cut-off controller

**Found by** the model that fixed the same mistake in `KoruClient`.

**How it showed.** If the first controller answered `reverting` within a second, no other received the rollback, although they may have had a majority.

**Cause.** `callApi` took that answer as final.

**Fix.** It tries the other controllers, and prefers a saved result, and then `reverting`.

**Test.** `dashboard-outages.test.js`, which imitates the first answer.
