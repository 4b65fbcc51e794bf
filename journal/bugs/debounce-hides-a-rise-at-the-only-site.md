# The debounce hides a rise at a fleet's only site

**Found by** the sweep of `FloodRuleTest`. Open.

**Symptom.** After the promotion, one site with 60 takeovers per robot-hour had five times as many, and kept the candidate for the ten minutes of the test.
Twice as many left it after 152 s.

**Cause.** At that rate, the debounce passes only about 1.7 times the usual events, whatever the rise. The smallest hypothesis of the posterior odds for a site is x3,
and the flood rule starts at x20. The detection is therefore a matter of chance.

**Next.** Give the odds the raw events of cohorts without a flooding robot.

**Test.** `FloodRuleTest.cutsMoreHarmNoLaterAtTheOnlySiteIfTheDebounceSaturates` is the expected failure.
