# Gate: counts where the draw is too small

All figures are from tuning seeds on a shared machine; [the results](earlier-gate-results.md) use others.

## Problem

A draw of k canaries among 1% cannot give a p-value below 100^-k, and the cohort rule is tuned for the worst of 25 canaries.
Small fleets were therefore slower than with 1197fe1. Stage sizes were also rounded to the nearest cohort instead of up, which left
2,000 robots with one canary instead of two.

## The rule

A likelihood ratio per site, against a null that includes a local disturbance with probability 0.7%. That bounds a site's evidence at 5
nats unless the rise exceeds what a disturbance explains, and the evidence of sites adds. It took 25 of the looks' 40 points of the budget.

Median and 95th percentile of the time to the decision, 100 trials, fleet-wide takeovers x10 unless stated:

| Fleet | 1197fe1 | Before | With the rule |
|---|---|---|---|
| 2,000 robots | 94; 386 s | 643; 3,482 s | 109; 470 s |
| 2,000 robots, x3 | 23; 113 min | | 30; 498 min |
| 540 robots, one canary | 466; 1,816 s | 572; 11,295 s | 432; 8,895 s |
| 50 robots | 1,026; 3,172 s | 554; 5,549 s | 575; 11,066 s |
| 4 sites, 20 events per robot-hour, a stage of 25% | 3; 7 s | | 3; 7 s |
| The same at 2 sites, x30 | 2; 5 s | | 2; 3 s |

The tails with one canary remain long: they are small or quiet cohorts, whose few robots look like an obstruction.

It made three special cases redundant: the cohort rule's test of most canaries, the gross harm rule's allowance for fleets of under 20 sites,
and the bound on a probe's wait that this allowance needed. The burst weights stay, because nothing else acts at 100%.

## What failed

| Version | False rollbacks | Fix |
|---|---|---|
| A class was bounded by the controls of the whole fleet | 11 of 600, nearly all classes in stage 3 | Its own controls bound it, and baselines add variance: 3 of 300 |
| A wide stage bet on x3 | Those 3: short histories gave x2 at many sites | It bets on x10 and x30 only |
| A disturbance was exactly x4, so x2.5 at one site was evidence against it | 4 of 2,000 | It explains every ratio up to 4 |
| Controls carried the offsets of cleared probes, and a stage of days had the same disturbances as one of minutes | 3 of 600 at 50 robots | No offsets for controls; x12 after an hour: 0 of 600 |
| An obstruction had three robots | 8 of 300 with wide aisles | Six after 20 minutes: 0 of 300 |
| The probability of a disturbance was constant | 3 of 150 with wide aisles, 2 of 150 with doubled drift | It grows with the window: 1 and 0. This costs the tail of x3 |
| A flood at a canary's site saturated its controls, which then looked quiet | 3 of 300 | Such sites are left out: 0 of 300. My first two fixes changed nothing, because the flood reached the controls a second before the window |

Two faults showed only live. A replica creates its gate just after the stage starts, so the rule found its log incomplete. And robots whose
takeovers never pause give one counted event each, after which nothing ran the test again.

## Escapes

| Case | Before | Change | After |
|---|---|---|---|
| Each switch hides x1.5 for 30 minutes | Promoted in 22 of 48 | Earlier draws omit controls that have since switched, instead of tolerating x1.5; stage 3 soaks for 30 minutes | 3 of 24. A wait on the earlier canaries followed |
| x1.5 passes stage 1 | | The stage waits while harm is not excluded, and the rule bets on 1.5 | 5 of 30 |
| x1.5 at 50 robots | Promoted in 10 of 600 | Seven had passed because probes had left at most one cohort to test. That now holds | |
| Links drop, leases expire, the robots retry | Promoted in 2 of 10 | Such losses are joined. Joining shorter ones too rolled back cohorts with poor links | 0 of 10 |
| x10 at 100% with late reports | Decided after up to 145 s | Robots that have not yet obeyed the probe are compared with those that have | 21 s |

My first wait demanded that every canary exclude x10. One never did, so every good model waited 30 minutes. With a threshold that rises
with time, stage 1 takes a median of 694 s.

## Holds

I expected too few events at 50 robots, but most held stages had thousands. Their bets lost on wrong rates.

| Rates for a swap's bets | Held at 50 robots |
|---|---|
| Baselines with offsets | 28 of 400 |
| Corrected by the stage's events | 17 of 600 |
| And by the last hour (chosen) | 5 of 600 |
| The same with 2.5 times the drift variance | 6 of 600 |

On the compressed 3-site trace, the planned limit of about 1.3 was too tight for real drift. A second test at 1.5, pairs of similar
cohorts and drawing idle cohorts too cut its holds from 56 of 100 to 0 of 60; they were not measured separately. The uncompressed trace has
about 1,300 takeovers a week, and 29 of 100 still take longer than that. A lower level would pass x1.5 there, so it stays.

## Second pass

Each row adds to the one above. Geometric means of the time to the decision, 200 trials at 42,000 robots with the same seed:

| Change | x10 | x3 |
|---|---|---|
| None | 6.5 s | 61.6 s |
| The rule also uses events that the distinct filter drops, up to their usual share | 6.1 | 60.5 |
| That limit is rounded up | 5.9 | 58.6 |
| A threshold of 0.625 / level | 5.4 | 55.5 |
| A prior of 4 events on a site's level instead of 2 | 5.4 | 53.6 |

I expected 20% from the first row. The looks already used those events, and had decided half of the trials. At 2,000 robots, where looks cannot decide,
the four together took the medians from 128 to 104 s for x10, and from 52 to 27 minutes for x3 (400 trials).

With ten times the budget, the looks and the rule together rolled back 15 of 900 good models in stage 1, where their shares allow 32; the rule had 12 of its 20.
At the real budget and 2,000 robots, stages 1 and 2 went from 3 to 7 false rollbacks of 3,000. The lower threshold let a x3 shock in a lone canary
fail `RateRuleTest`, so the probability of a disturbance rose from 0.7% to 1.1%, which restores the threshold for one site. The figures above precede that.

Where the rule does not run, the looks now get its share, which was unused.

| Wrong answer | Fix |
|---|---|
| x2000 at one site was a fleet alarm, and rolled back all 20 sites | An alarm moves to the class, site or cohort whose likelihood is 5 nats higher, if the rest has under 5 |
| Incidents that repeat on their robot for minutes: 1 of 24 | Counts are divided by a dispersion that follows the history's repeats: 0 of 24 on that seed, but still 1 of 24 on another |
| A first stage of 95% bet on x1.5 against six controls: 1 of 24 | Above 50% it bets on x10 and x30 only |
| A first stage of 50% bet on x1.5 against poor baselines: 1 of 24 | That bet and the lower threshold need a stage of at most 25%: 0 of 24 |
| One inflated baseline lowered the level of its whole class: 1 of 24 | A class is at least 0.7 of the fleet's level: 0 of 24 |
| One task x8 on both models: 3 of 24, by the cohort rule | The controls of the cohort's classes must agree: 1 of 24 |
| Access points that fail daily for up to 40 minutes: 18 of 24, by the silence rule | The loss must be prompt, repeated or relapsing; otherwise it starts a probe: 0 of 24 |
| A pause of 2 s in work after each switch: 17 of 20 | The working share's looks allow for 12 s of the reported time: 0 of 20 |

The last fixes were checked on the seeds that had shown the faults. On new seeds, 68e71cc0 rolled back 0 of 800 good models before the promotion at 2,000 robots,
2 of 256 at 42,000, and 2 of 1,200 in stage 1 alone. The rate rule and the cohort rule had two each.

Obstructions of up to eight robots still roll back about 2 of 24, as before. They look like harm to most of a small cohort, and waiting for their end would double its delay.

On the uncompressed 3-site trace, probes of rises that the site's controls shared took cohorts out of the swap in its busiest hours. Such rises now start no probe,
and small fleets average their certification bets over 32 thinnings. Together these cut the holds from 11 to 4 of 48. At 50 robots, x1.5 was promoted in 1 of 300 trials, against 2.

## A probe that pre-empts the rule

A pooled suspicion waited only for the looks, which do not run in a swap. Its probe then took the canaries off the candidate seconds before the rule would have decided.
A suspicion of x5 or more now waits up to 30 s wherever the rule runs. With 1,500 robots and harm that starts in a swap, 400 trials each:

| Harm | Trials with a probe | Slowest decision | Median cut | Median excess incidents |
|---|---|---|---|---|
| x10, before; after | 9; 1 | 173; 48 s | 15; 15 s | 24; 24 |
| x5, before; after | 22; 3 | 323; 248 s | 40; 41 s | 30; 30 |
