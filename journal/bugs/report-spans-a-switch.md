# A report that spans a switch counted wholly for the new model

**Found by** a model tester of the clients part, from the code.

**How it would show.** A process that reports on its own timer has a collision on the old model just before a switch. It counts for the candidate, and can roll that back.

**Cause.** A report does not say when in its interval an event occurred. One just before the switch and one just after it give the same report, and need opposite answers.
Choosing the model of the longer part would hide a candidate's first critical event. That rule added at most one interval of the old model to each canary's exposure.
The clients' loop reports before each safe point, so its reports span no switch. The manual asks others to do the same.

**Fix.** Such a report is [ambiguous](../report-attribution.md).

**Test.** `ReportAttributorTest.reportThatSpansASwitchIsAmbiguous`, `CriticalAttributionTest`.
