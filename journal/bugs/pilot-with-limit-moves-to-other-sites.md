# A pilot stage with a limit ran at other sites

**Found by** a model tester of the gate part.

**Symptom.** The gate swapped at once, and a random cohort of the fleet got the untested model.

**Cause.** A stage without a draw could certify only by swaps, over the whole fleet.

**Fix.** Such a stage compares its pilots with the controls and certifies against the baselines, as with probes off. The pilots of a partly drawn stage stay out of its swaps.

**Test.** `UntestedStageTest.certifiesAStatedLimitAtThePilotSite`, `holdsAPilotBeyondItsStatedLimit` and `keepsThePilotsOfAPartlyDrawnStageOutOfItsSwaps`.

**Cost.** That certification is no exact test.
