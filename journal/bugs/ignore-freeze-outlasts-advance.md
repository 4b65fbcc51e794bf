# After one `--ignore-freeze`, the gate advanced through the window

**Found by** a model tester of the leads part.

**Symptom.** The gate advanced to the next stage by itself, an hour before the window ended.

**Cause.** The override saved every frozen site as unfrozen, and `RolloutGate` removed those sites from the gate's conditions.

**Fix.** The override unfreezes only the sites of the cohorts that it adds, and only in the directives. The gate still sees every active window.

**Test.** `FreezeDriverTest.ignoredFreezeStillHoldsTheNextAdvanceOfTheGate`.

**Cost.** None.
