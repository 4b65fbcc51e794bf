# Gate: one site against its controls

## Problem

A site has about four canaries in a stage of 50%, so its draw cannot give a p-value below 1/16, and only a probe could roll it back.
For `site-regression.yaml` (x10, 2,000 robots) that took 48 minutes. A peer's plain CUSUM needed a third of the incidents on the site harms that both caught.

## What was tried

Each version compares the site's canaries with its controls, and leaves out the worst canary. Medians of 100 trials. False rollbacks are
the site rule's, in 24 rollouts under each of three harsh conditions: a first stage of 95%, incidents that repeat for minutes, and 60 pick failures per robot-hour.

| Version | Cut; reverted | False rollbacks |
|---|---|---|
| x6 against x1, with a prior on the site's level | 461; 666 s | 9 of 72 |
| x10 against x2, and only the controls give the level | 496; 1,460 s | 1 of 72 |
| And a suspicion waits while the rule is close | 708; 884 s | Not repeated; 2 of 24 with cohorts of two robots |
| And each affected robot gives at most 0.8 nats (chosen) | 730; 918 s | 0 of those 24 |

I had set the first threshold for 60,000 events in a stage. A frequent metric has ten times as many, and its baselines are off by more than its
Poisson noise. With few controls, the prior made a shock look like harm. Cohorts of two robots have no distinct filter, so two faulty robots sufficed.

The last false rollback had another cause. Working time at the start of a window was interpolated between two samples. If a cohort had
switched between them, it got time on a model that it had not run: one control had 0 events where 47 were expected. The interpolation now follows
the assignments. That took frequent pick failures from 1 false rollback of 40 to 0 on the same seed. It may also be the unexplained false rollback in a swap in
[watch-tuning.md](watch-tuning.md); that seed was not repeated.

The rule ignores harm below about x4, which the detectors and probes find as before.
