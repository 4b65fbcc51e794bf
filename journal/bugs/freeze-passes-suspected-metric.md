# A stage passed a suspected value that no probe tested

**Found by** a model tester of the core part.

**Symptom.** A pilot's measured value was 50 times worse. A freeze window prevented the probe, and stage 1 passed.

**Cause.** `DenseLooks` marked a suspected metric as passed whenever probes were on, expecting a probe to hold the stage.

**Fix.** A suspected metric holds the stage until a probe of the dense metrics has started in it. That also covers the switch limit and a lost alarm.

**Test.** `UntestedStageTest.holdsASuspectedValueThatAFreezeKeepsFromItsProbe`.
