# A rare value beyond its limit held a stage without a page, or passed it

**Found by** a model tester, from the code. Its test showed the second fault.

**Symptom.** The canaries' rarely measured value was 50 times that of the controls. With under five values per cohort, the stage waited for "more data" without end or alarm. With more, it passed once its probe had ended undecided.

**Cause.** One flag stood for too few values and for values beyond the limit. And a suspected metric passed as soon as its probe had started.

**Fix.** Both cases are a `warning` hold that names the metric and the operator's choices, and page once no probe is open. A timeout would pass a model that may be 50 times worse.

**Test.** `UntestedStageTest.namesAndPagesAHoldForARareValueBeyondItsLimit`.

**Cost.** A good model needs an override if its canaries' own level is beyond the limit, and the value is too rare for a probe.
