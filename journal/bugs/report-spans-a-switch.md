# A report that spans a switch counts wholly for the new model (no fix possible)

**Found by** a model tester of the clients part, from the code.

**How it would show.** A process that reports on its own timer has a collision on the old model just before a switch. It counts for the candidate, and can roll that back.

**Why it remains.** A report does not say when in its interval an event occurred. One just before the switch and one just after it give the same report, and need opposite answers.
Choosing the model of the longer part would hide a candidate's first critical event. The present rule adds at most one interval of the old model to each canary's exposure.
The clients' loop reports before each safe point, so its reports span no switch. The manual asks others to do the same.

**Test.** `ReportKnownIssuesTest`, which is expected to fail.
