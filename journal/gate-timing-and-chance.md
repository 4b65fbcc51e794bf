# Unexplained alarms and late decisions of the gate

Earlier measurements left these open. None of them is a demonstrated error, so this file has what bounds each.

## Single false alarms

| Observation | Bound |
|---|---|
| 1 of 640 good rollouts at 50 robots, and 1 of 320 in the field conditions (`shift-end`), both by the rate rule | That rule may spend 0.25%, so it expects 2.4 in those 960 trials. The seeds no longer give the same draws. |
| The reference gate alarmed in 1 of 17 rollouts at 1,000,000 robots, and the cluster did not | That gate has been replaced. At 1% per rollout, 16% of such series have an alarm. Not repeated |

## A probe that precedes the rate rule

One trial was rolled back after 121 s instead of 15 s, because a detector's probe came first. A probe takes its whole scope off the candidate, and came before the rule would have, so the first exposure ends no later.
The cost is the probe's periods, on at most half of the scope. A pooled suspicion of x5 or more waits for the rule for up to 30 s, and a local one [for a flood](bugs/reversal-repeats-flood.md) for up to 15 s. A longer wait would delay the cut of all harm that the rule does not decide.

A gap in the data drains a fast detector twice: by the clock, and by the backlog. A score is never below 0, so at worst the detector starts again when the gap ends, and needs its usual time from there. No fix was tried.

## The cluster decides after the reference gate

On 200 machines, the cluster decided 0.5 to 3.7 s after the reference gate, mostly with a frozen leader. The reference gate has no network, election or log, so some delay is inherent, and the last robot had reverted 5.8 s after the onset in the worst of the three recorded runs.
The five probes of the slowest run remain unexplained. It was not repeated, because that needs those machines.
