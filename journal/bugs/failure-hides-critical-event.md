# A critical event that ended in a crash counted for no model

**Found by** a model tester of the clients part.

**How it showed.** A canary collided, called `report_failure`, and then reported that second. The collision was stored without a model, and rolled nothing back.

**Cause.** A report got the model that ran at its arrival.

**Fix.** A report with events counts under the lost model if its interval began before the loss, or if it ends within 2 s of it while no model runs.
Other reports keep the present model, so an idle robot does not seem to run the candidate.

**Test.** `ReportAttributorTest`.

**Cost.** An event of the fallback within that one report counts against the model that has just crashed.
