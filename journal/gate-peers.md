# Comparing the gate with tuned peers

## Problem

The preliminary study's comparators were untuned, and rolled back nearly every good rollout under nuisance. Beating them
shows nothing. Each peer has to be at its best, at the same 1% of false rollbacks.

## Method

Every peer rule has the form "a statistic exceeds a threshold". One pass over 2,000 good trials records each rule's
largest statistic, which gives its false alarms at any threshold. One pass over the harmful trials gives the delay at those
thresholds. Choosing among 504 rules and their thresholds then needs no further simulation. Coordinate descent with a
penalty per false alarm selects up to six rules per peer, and new trials measure the result.

The sources that were read are the metrics page of Flagger, the opening of the analysis page of Argo Rollouts, and an
early version of Kayenta's `MannWhitneyClassifier`.

These choices favor the peers: they test takeovers in stage 1 only; they get the gate's history-based choice of canaries,
per-cohort baselines and a per-robot debounce; they are tuned on the very nuisance and onset that they are measured on; and a
miss costs only 24 h. One choice works against them: the good trials hold stage 1 for 24 h, so that a late alarm in a harmful
trial is not a false one, and windowed rules pay for every hour. No peer gets the gate's quarantine of faulty robots.

## Results

False rollbacks in 2,000 new good trials, and the geometric mean delay over the gate's, with harm from the start:

| Tuned to | Gate commit | Gate | Interval thresholds | Mann-Whitney judge | Mixture SPRT |
|---|---|---|---|---|---|
| 1% | 3526665 | 30 | 45; 2.43 | 31; 1.59 | 32; 0.99 |
| 0.5% | 693feec | 4 | 14; 2.85 | 15; 2.10 | 14; 1.41 |

- Wrong guess: charging one extra false alarm per rule would cancel the optimism of tuning. It does for one given rule, but
  choosing among hundreds adds more. Tuning now aims at 0.5%, and the peers realize 0.7% to 1.3%.
- The two rows bracket 1%. At exactly 1%, the SPRT's ratio would be about 1.2 by interpolation, so 1.41 flatters the gate a little.
- Wrong guess: the gate would be twice as fast as every peer. The SPRT is faster on fleet-wide harm that starts with the
  stage, which is the onset that it assumes. With harm after one hour, its ratio is 6.27, and the best peer's is 2.54.
- Every selected rule uses a debounce. Raw counts, the natural input of these tools, were never chosen.

## Several tunings per peer

One tuning rate cannot be made to realize 1%, because 20 expected alarms have a standard deviation of 4.5. `gate compare` now reports five. Tuned to 0.4%, 0.55%, 0.7%,
0.85% and 1%, the SPRT had 18, 21, 23, 28 and 32 false rollbacks in 2,000 new trials, and geometric means of 702, 610, 573, 552 and 529 s. The gate
with the [site pool](gate-site-pool.md) has 344 s. The peers do not get the controls of sites without a canary; their rules against history play that part.

Those rules are why the SPRT is fast, and they roll back every good model in a x3 surge at the start of the stage. Only the Mann-Whitney judge survives that,
and it takes 2.9 times as long as the gate. The rows for two onsets and harsher models came from a scratch build that skipped the gate's trials, had three tuning rates
and ran 300 trials per harsher model; `gate evaluate` gave the gate's delays.

## Whole rollouts and drawn harm

The comparison above has three faults that a sceptic would find. No peer kept to 1% on drawn fleets (1.4% to 3.1%), the harm was always in takeovers
and in stage 1, and no peer was designed for a late onset. `gate compare` now runs the peers through all stages, on every incident metric and in four kinds of scope.

| Change | Reason and result |
|---|---|
| A new fleet for each good trial | 800 trials had shared 80 fleets, so tuning fitted those fleets. Tuned to 0.7%, the SPRT now has 15 false rollbacks in 2,000 |
| Peers get each cohort's true long-run rate | It makes a fleet almost free, because no history is simulated. A week of history would estimate the rate to about 3% |
| Tuning minimizes the logarithm of excess incidents | That is the compared figure. A miss runs on for 48 h |
| Page's CUSUM, and a peer that may mix all rules | The SPRT assumes harm from the start of a stage. On drawn harm the mix selects mostly CUSUMs |
| A rule may stop after stage 1 | One threshold for 25 and for 1,250 canaries would have slowed the peers |
| Times in primitive arrays | Lists of records took half of a trial's time |

A watch for the peers was not built. Tuning it to 1% needs a thousand weeks of the whole fleet, at about 17 CPU seconds each before any rule runs.
The report lists harm that starts in the watch separately.

Wrong guess: the gate would have half the excess incidents of any peer on drawn harm. On commit 55baaac, with 96 harms and 12 h at 100%, it missed 11 and the best peer 43.
On the harms that both caught, however, the gate had 1.47 times the peer's excess: 0.76 for the fleet, 1.1 for a task, 1.5 for a hardware revision and 3.0 for a site.
The winning rules were plain CUSUMs against the controls of the same sites, in every stage. That ratio favors the peer, because it omits the harms that the peer misses.
