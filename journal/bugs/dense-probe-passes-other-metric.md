# A cleared probe of one measured value passed every other one

**Found by** a model tester of the core part.

**Symptom.** The candidate doubled one value, and an unrelated delay raised another at the pilot site for 15 s. The probe of the second cleared, and stage 1 passed without a page.

**Cause.** A stage had one probe for the suspicions of its looks. Its start passed every suspected metric, and its clear needed only its own.

**Fix.** `ProbedMetrics` saves which metrics a finished probe has tested: its own, and those whose estimate in it was nearer to no change than to the limit. Any other suspected metric holds the stage and gets its own probe.

**Test.** `UntestedStageTest.probeOfOneMetricPassesAnotherOnlyIfThatIsWithinItsLimit`.

**Cost.** One more gate record, which earlier releases ignore. A stage that spans the upgrade can repeat its probe.

**Remains.** The looks do not probe a metric again that worsens only after a probe of the same stage has tested it. The next stage's tests and the detectors see it.
