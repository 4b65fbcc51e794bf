# A dialog stayed open after its token was revoked

**Found by** a model tester of the dashboard.

**How it showed.** The rollback dialog, with all site names, stayed above the sign-in form.

**Cause.** A rejected token only hid the application, of which the dialog is no part.

**Fix.** A rejection ends the session as signing out does. It does so only if the rejected token is still the current one, because a late response also removed the next token.

**Test.** `dashboard-freshness.test.js`, for both.
