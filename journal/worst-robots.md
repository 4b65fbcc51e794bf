# Naming the worst robots

## Problem

Partitions count each robot's raw events for its last three models. The first query ranked the whole rollout by those counts.
For an alarm at one site it listed robots of other sites, a retry changed the list of the finished rollout, and later models
erased it. It had only been tried with a harm of x2,000, which hides the first fault.

## Options

| Option | Verdict |
|---|---|
| Rank within the alarm's scope | Chosen |
| Put the robots into the rollback's evidence | No: the rollback would wait for a query of every partition |
| Let the leader save the rankings 10 to 20 s after the rollout ends | Chosen. The last summaries have arrived by then |
| Count only since the onset, from the raw reports | Not built. A fleet-wide alarm would scan 150 million reports per hour of harm |

So the counts cover the robot's whole time on the model. Days after a promotion, they are dominated by the time before the
onset. The worst sites and cohorts, which the gate computes, do start at the onset.

## A plausible harm

`scenarios/site-regression.yaml`, one live run with seed 27: x10 on 45 robots at one site. The probe and its notification came
14 minutes after the onset, which the gate estimated 45 s late. Six virtual-time trials had a median of 4 minutes. The run showed
three more faults. The notification said only that "the metric got worse". An operator's rollback replaced the suspicion's
evidence with nothing. And the table called a measured ratio "too few events".
