# One harmed canary ran the candidate for minutes, and could pass every stage

**Found by** the project's own measurements.

**Symptom.** One canary with ten times the takeovers left the candidate after a median of 8.5 minutes, and passed every stage in 5 of 200 trials. In a quiet cohort it was 64 of 200.

**Cause.** The cohort rule kept the robots on the candidate until it had the evidence for a final rollback. An open probe held no wide stage, and later stages forgot the canary's events.

**Fix.** `CanaryDetector` starts a probe after about five events. `Reversal` confirms it with one return to the candidate. A local probe that points to harm holds the stage, and so do a
first-stage canary's events in all stages so far. [The results](../earlier-gate-results.md#single-canaries-and-local-shocks) have the figures.

**Test.** `CanaryDetectorTest`, and `GateRegressionTest.tenfoldHarmInAQuietCohortRarelyEscapes`.

**Cost.** The final rollback comes about twice as late, with up to a third more incidents, because the robots run the candidate once more. Good rollouts have about two more probes of single cohorts at
2,000 robots. Stages wait for some of them: an intermediate version took about 76 instead of 59 minutes to reach 100% at 42,000 robots (16 trials).

## The later rollback on drawn harm

At 2,000 robots, `c762d934` reverted drawn harm for good after 2.4 h instead of the 1.5 h of `7ed38c35`, held 4 of 600 trials, and had 115 excess incidents instead of 97. The decision logs of those trials, and of 600 more with `d3df412f`, show no error of logic.

| Figure | Finding |
|---|---|
| Later rollback | Nearly all of it is in harm that begins before 100%, above all at a site or in a class from stage 1: for a site, 5.6 h instead of 3.0. The first harmed canary's probe now holds the stage, so the wider stage that proves the harm starts later. The exposure halves earlier: after 13 minutes instead of 23 |
| Excess incidents | 103 with both releases on the second set of seeds, so the difference may be chance |
| Held | In all 12 held trials of both sets, undecided probes had left the harmed canaries on the old model. Nine ended there with the harm off the fleet, before a promotion. In three, no canary remained, and the stage held for an operator; `7ed38c35` had one such trial |

## What failed

| Version | Result | Change |
|---|---|---|
| Every probe that favored harm held every stage | 100% after about 2.7 h at 42,000 robots, and promotions after up to 20 h | With many canaries, only strong evidence or an early, large rise holds |
| The old model had to look quiet for 30 s | 8 false rollbacks in 200 with busy cohorts, whose shocks of x4 passed both phases | Four minutes, and a direct comparison of the two models: 0 |
| The reversal read counted events only, and trusted the site's last hour | 5 false rollbacks in 400 drawn good rollouts | It also reads the distinct filter's drops and the controls, and needs more evidence in wider stages: 1 of 400, by another rule |

## Why 30 s is impossible

Eleven robots at one takeover per working hour have 9 an hour, and 91 at x10. In 30 s, 47% of such canaries have no event, exactly like 93% of the good ones. The same holds for x3 on two canaries.
Harm adds 128 nats an hour, or one in 28 s. Probing a good canary in at most a tenth of the first stages of 25 takes about 6 nats, or 170 s. The gate takes 190 to 230 s.

A cohort with one takeover in five hours expects two an hour at x10, and a blocked aisle gives it more. Its harm can therefore still outlast the stages, and is left to the watch.
`GateKnownIssuesTest` has both cases.

The original quiet cohort, `regressions/quiet-cohort-x10.yaml`, is improved and not fixed. With the seeds from 1, 4 of 62 trials had an escape, and 11 more ended with the cohort off the candidate but without a rollback or a promotion.
