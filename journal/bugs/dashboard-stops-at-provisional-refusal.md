# The dashboard took a cut-off controller's refusal of a rollback as final

**Found by** a model reviewer, from the code.

**How it showed.** A controller without a leader refused a rollback from its outdated state, and the page did not ask the majority.

**Cause.** The page ignored `Koru-Provisional-Refusal`, and could not have read it from another origin.

**Fix.** The server exposes the header. The page asks every controller, and shows the refusal only if none accepts.

**Test.** "a provisional refusal of a rollback ..." in `dashboard-outages.test.js`. It imitates the refusal in the browser.
