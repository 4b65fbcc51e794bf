# A delayed acknowledgement makes timely reports late

- **Found by** the history checker, in three runs of `load/growth-100k.yaml` on a contended host: 4, 614 and 26 violations. All nine that were printed were `TIMELY_REPORT_FLAGGED`.
  The simulated robots had lagged by 5 s.
- **Cause.** A gateway adds a frame's time in transit to its ages, and derives that from the robot's copy of the session clock. Each acknowledgement replaced that copy, so one that
  had waited 5 s on the downlink, or behind a pause of the agent, made the next frames 5 s older. A report of 6 s was then flagged as over 10 s old.
- **Fix.** The agent keeps the least delayed reading, less the possible drift, as it already did for its standby.
- **Test.** `FrameEncoderTest`, which failed without the fix. That this caused those violations, and the [earlier ones](../late-blocks.md#with-applying-slowed-twofold), is inferred from the code.
