# Without robot statuses, a baseline switched robots without `--confirm`

**Found by** a model tester of the decisions part.

**Symptom.** The ingest node was down and the controller had restarted. The baseline exited with 0, and a robot switched.

**Cause.** A partition that had not published its observed models counted as having no robots.

**Fix.** An unconfirmed baseline that gives robots a model, and its preview, need observed models under 5 s old from every partition. The controller waits 2 s for them, and then answers `unavailable`.

**Test.** `ConfirmationTest.withoutRobotStatusesOnlyConfirmedCommandsAreSaved`.

**Cost.** While a partition is down, a baseline needs `--confirm`.
