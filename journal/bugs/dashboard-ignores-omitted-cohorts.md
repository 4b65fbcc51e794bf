# The dashboard hid that a rollback had omitted cohorts

**Found by** a model tester of the clients, from the code.

**Symptom.** The dialog closed, although cohorts without a fallback kept the model.

**Cause.** It ignored `omitted_cohorts` in the response.

**Fix.** The dialog stays open, and names one of those cohorts and their number.

**Test.** `dashboard-actions.test.js`, "a rollback that omits cohorts says so". The response is imitated in the browser.
