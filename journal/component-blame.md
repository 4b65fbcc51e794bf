# Blame among components

## Problem

Each gate knew of another only that it had been rolled back. The suspicion was that the randomization tests are not exact beside other rollouts. That was wrong:
in 200 trials of `two-harmful` on separate fleets, all 20 false rollbacks came from `rate` (15, also through reversals) and `gross_harm` (5), and none from `look`, `count` or `probe`.

- Those rules assume Poisson counts and rare shocks. With stages of 50% on 18 cohorts, a harmless candidate's canaries often are most of the flooding ones.
- Their confirmations switch at fixed times. All gates see one onset, so all withdraw in the same second, and each saw the rise end with its own switch.
- A flood on the controls excused the flood on the canaries, although the controls were another harmful rollout's canaries. That is why one could stay for an hour.

The watch was worse than the known issue said. With three promoted models, a flood in one rolled back a harmless one in 26 of 30 trials, drawn harm of x10 to x100 in 17 of 100, and a freeze in 25 of 40 (with only incidents attributed).

## Design

`ConcurrentRollouts` holds each gate's latest period on the candidate per cohort. It is rebuilt from the saved assignments, so no stored format changed.
`Blame` stratifies the cohorts of a finding by the other candidates that they ran, and sums the log likelihood ratios within the strata. A cohort counts as exposed for the whole
window, so a shared withdrawal gives no evidence. `BlameResponse` lets the rule act, delays it, or replaces it by a probe, whose returns are already independent.

The design asked for one probe across components. It was not built: the gates read the same events, and in the logs that were read they withdrew in the same second anyway.
Harm that needs two candidates rarely shows in independent returns, so one gate clears first. Its candidate is then everywhere, and the other's returns prove the harm.

A replica that cannot save a probe waits 10 s, which outlasts an election, and then rolls back every suspect. Leaving the harm in place was the alternative.

## Options

`two-harmful`, seed 1, 200 trials. Each row after the second lacks one part.

| Variant | Harmless rolled back | Escapes | Excess: median, p90 |
|---|---|---|---|
| Before | 18 | 3 | 299, 1,628 |
| **All parts** | 0 | 0 | 245, 483 |
| An unknown cause still rolls back | 91 | 0 | 267, 445 |
| Other components' canaries are controls of a flood (before the fix of obstructions) | 0 | 1 | 321, 1,430 |
| Reversals run although another gate switches too | 0 | 0 | 275, 581 |
| A rise on the old model is accepted at once | 0 | 0 | 245, 490; mean 327 against 292 |
| A finding that another explains does not wait | 0 | 0 | 226, 459 |

The third row shows that dropping the confounded controls is only safe together with the probe. The last is slightly better here. The wait was kept so that a bad canary does not take watched
models off its robots, but that gain was not measured. Nor was the gain of first stages that avoid each other. They do so only up to 1/16 of the cohorts, because each one's canaries are then all among the other's controls, which makes its draw slightly inexact.

The evidence that a rule needs trades false blame against slow rollbacks. In `small-fleet`, with one harmful rollout, 200 trials:

| A rule acts from | Not rolled back within 5 minutes, because a probe had to decide |
|---|---|
| 6 nats | 45 |
| Or 3 more than any other candidate | 10 |
| Or 2 more | 1 |
| **Or 2.2 more**, which one event cannot give | 2 |

## What failed

- **Debounced events alone.** A flood that continues has none, so a flooding robot now counts once in a further window of 5 s. That did not cure the two escapes that prompted it.
  Their cause was that another candidate's floods on single-robot controls had taught the flood rule that obstructions are usual.
- **Incidents only.** Silences and restarts were misattributed too: restarts in 6 of 40 trials of `small-fleet`.
- **Evidence for every candidate in every window.** At 42,000 robots, a first attribution took 25 to 60 ms in a cold JVM on shared cores, before the rollback. It now ends at the first decisive window,
  and a storm's anomalies share the fleet's attribution. That was not timed again.

## Results

`koru gate components`, on seeds that were not used for tuning. An escape includes a probe that is still open when these short trials end.

| Scenario | Commit, seed | Trials | Harmless rolled back | Median excess, and alone | Escapes, and alone |
|---|---|---|---|---|---|
| `busy-harm` | `01d01843`, 5101 | 300 | 0 | 67, 66 | 38, 40 |
| | `f4f0b43e`, 5104 | 300 | 0 | 64, 64 | 34, 25 |
| `busy-watch-harm` | `01d01843`, 5101 | 300 | 0 | 94, 92 | 56, 54 |
| | `f4f0b43e`, 5104 | 300 | 0 | 78, 75 | 53, 59 |
| The same, x10 to x100 in pooled scopes, 2 h watch | `f4f0b43e`, 5104 | 300 | 0 | 80, 69 | 39, 37 |
| `watch-flood` | `bf786676`, 5103 | 400 | 0 | 110, 85 | 0, 0 |
| | Before the landing, 1 | 200 | 0 | 113, 84 | 0, 0 |
| The same with a freeze | `f4f0b43e`, 5104 | 300 | 0 | | 0, 0 |
| `two-harmful` | `f4f0b43e`, 5104 | 300 | 0 | 224, 227 | 0, 0 |
| `small-fleet`, 1 h timeout | `bf786676`, 5103 | 400 | 0 | 51, 50 | 0, 0 |
| The same with restarts | `f4f0b43e`, 5104 | 300 | 0 | | 0, 0 |
| `busy-good` | `01d01843`, 5101 | 300 | 0 | | |

`watch-flood` is at the limit of 1.3, with 1.29 and 1.35. Its proof costs about 25 incidents, and its rollback takes 6 minutes instead of 6 s, although the robots leave the model as soon.
The first `busy-harm` run had one rollback of cohorts without harm, which was not that of a harmless component beside a harmful one. In `busy-good`, 101 trials ended with a rollout still held after 12 h.

With `koru gate evaluate`, at `bf786676` and seed 5103:

| Scenario | Trials | Outcome |
|---|---|---|
| `joint-harm`, 1,000 robots | 30 | All rolled back, with a median excess of 165. The third component never was |
| `busy-watch-joint-harm` | 40 | The same, with 133 |
| `hidden-harm`, 1,000 robots | 30 | 25 rolled back. In 5, an undecided probe left the canary on the old model, and the rollout held |

## Whether `ComponentsIT` holds for any seed

It did not, until it [selected its seeds](reproducers.md#componentsit-and-its-seed). In 1,000 trials of `small-fleet`, 17 draws overlapped so much that a probe had to decide, which switches the harmless components too. No harmless one was rolled back.
A further 11% had a probe of throughput, but so had 43 of 400 trials without harm: simulated picks are random, and the stage has 40 s. On real processes it passed with its own seeds and with `-DseedOffset=7100`.

## The seeded simulation

Component seeds excused the rollback of a good model once another component had had a bad one. Without that, seeds 1, 5, ... 237 passed at `01d01843`.
At `f4f0b43e`, none of 48 seeds from 51000001, in steps of 4, rolled back a good model or ran a forbidden combination. But 4 of the 24 with requirements broke `ROBOT_STOPPED`, also with the checker of `0dd90a0f`:
51000005, 51000077, 51000133 and 51000189. In the two that were read, the required component had no model for 0 and 554 ms. Its dependent apparently had an incompatible model only as a preload or
a fallback, which `RequirementGuard` counts and the checker did not. The checker of `46757c1f` accepts such a stop, and the four runs pass it. A preload without a permit need not count.

The agent was then fixed, and that exemption removed. With the code and the faults of `cb05de8f`, the four seeds had three causes:

| Change | Seeds that still fail |
|---|---|
| None | 4 |
| A preload is saved for the next agent, but no other component waits for it | 3 |
| Also: the dependents reconcile before the required component decides to stop (two stops of 0 ms), and the former fallback of a candidate that runs under a valid lease no longer counts (one of 554 ms) | 0 |

At `8404384c`, 24 seeds with requirements from 51000005, in steps of 8, passed without the exemption.

## Open

- Dense metrics are not attributed. Their tests are exact, so the cost is a needless probe.
- Harm that begins in the watch together with another's improvement has no controls, and is not seen. A critical event still counts against every candidate.
- Fleets above 1,000 robots, and watches of 7 days, have not been measured with components.
- `ForeignHarm` could be derived from `ConcurrentRollouts`.
