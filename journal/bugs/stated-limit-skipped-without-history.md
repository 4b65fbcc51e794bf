# A stated limit was skipped if the history had no event

**Found by** a model tester of the gate part.

**Symptom.** `max_fleet_rate_ratio: 1.2` passed a model with twice the takeovers. A limit in the last stage was accepted and ignored.

**Cause.** A stage set its limits once, for the metrics that had events by then.

**Fix.** The stage records the other metrics, and sets their limits from both arms' counts when their first event occurs. It holds while it states a limit and no metric has an event. A limit in the last stage is refused.

**Test.** `UntestedStageTest.certifiesAMetricWhoseFirstEventsOccurInTheStage` and `waitsForAFirstEventOnlyIfTheLimitIsStated`, `GateInventoryTest.refusesALimitInTheLastStage`.

**What failed.** The first fix also added the default limits at a first event. One chance takeover then held the tutorial's good model, whose plan
said 60 s, for the 12 minutes until the check was examined. Only stated limits are added now (`firstEventsAddNoDefaultLimitThatThePlanLacks`).

**Cost.** With a stated limit, a first rollout without history now takes as long as its certification does.

**Not changed.** Always creating the default limit would hold a fleet that reports no takeovers for ever. For the same reason, a stated limit still omits classes and further metrics that are too rare to show it; the plan lists them.
