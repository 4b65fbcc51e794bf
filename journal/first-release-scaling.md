# Scaling runs of the first release

These runs predate the current gate, named metrics and partition splits. [docs/scaling.md](../docs/scaling.md) has the
current figures. The history checker found no violation in any run that it checked.

## Method

Create a cluster as in [operations.md](../docs/operations.md), then run the [simulator](../docs/simulator.md#separate-machines):

```
koru sim run scenarios/load/growth-1m.yaml --seed 502 --set live.repeat=3 \
    --cluster-directory DIR --listen HOST:9000 --workers 211 --json
KORU_JAVA_OPTIONS='-XX:+UseZGC -XX:+AlwaysPreTouch -Xms2g -Xmx2g' \
    koru sim robots --cluster-directory DIR --coordinator HOST:9000 --threads 2    # on each worker
```

`growth-42k.yaml` and `growth-250k.yaml` are the smaller sizes. Once the canaries of stage 3 run the candidate, every
robot sends 10 reports/s for 30 s. Takeovers rise tenfold 20 s into that storm.

The hardware is virtual machines with tunnelled networking and 4 GiB per core. The tunnel uses the machines' own cores,
and speeds vary between runs and by up to a factor of 2 between machines. Controllers and ingest nodes have 8 cores and
`-Xmx12g`. Gateways have 3 cores and `-Xmx3g`. Workers have 3 cores and 4,700 robots each. In most runs, one gateway and
the simulator's coordinator (`-Xmx16g` at 1,000,000 robots) share a controller's machine.

Each figure is one rollout, at commit `bbb30fe`, or at `fdf8389` if marked †.

## Growth

| | 42,000 robots | 250,000 | 1,000,000 |
|---|---|---|---|
| Seeds | 506, 507, 509† | 505 | 502 |
| Reachable robots reverted | 31,600 | 230,000 | 968,000 |
| Reports/s acknowledged, worst storm | 413,762† | 2,458,398 | 9,858,949 |
| `evidence_to_revert_ms` | 1,339; 1,218; 688† | 1,344; 1,574 | 3,179; not measured |
| `saved_to_revert_ms`, last robot | 1,259; 1,140; 581† | 1,236; 1,475 | 2,931; 1,691 |
| The same, 99th percentile | 819; 806; 406† | 997; 796 | 1,149; 1,007 |
| The same, median | 245; 206; 165† | 282; 181 | 302; 312 |
| `onset_to_revert_ms` | 3,418; 2,932; 2,224† | 2,770; 2,642 | 5,042; 3,042 |
| Server cores in the storm | 5.7; 5.2 | 24.4; 21.9 | 98.6; 90.8 |
| Server CPU per report, µs | 13.6; 12.4 | 9.8; 8.8 | 9.9; 9.1 |
| Freshness p99, worst storm, ms | 543 | 855 | 1,407 |
| Largest generator lag, ms | 779 | 1,171 | 1,752 |
| Ramped start until all are connected, s | 15† to 23 | 24 | 25 |

- The worst storms at the two larger sizes include the rollouts with killed nodes below.
- Server CPU is the processes' time from `/proc`, without the tunnel. A run's first rollout includes JIT compilation. At
  42,000 robots, later rollouts took 10.0 µs per report, in the wide-area run below.
- The second rollout at 1,000,000 robots has no `evidence_to_revert_ms`, because the reference gate, but not the cluster,
  raised an alarm before the onset.
- The last robot's time includes the simulator's limits. Thousands of robots revert at once on each worker's three cores,
  and the burst causes TCP retransmissions.

## Killed nodes

The processes get SIGKILL within 150 ms of the evidence.

| Robots | Killed | `evidence_to_revert_ms` | The same for 99.9% of the robots |
|---|---|---|---|
| 250,000 | A gateway | 2,296 | 2,108 |
| 250,000 | The controller leader | 3,803 | 3,136 |
| 250,000 | A gateway and a controller follower (seed 508) | 3,520† | 2,110† |
| 1,000,000 | The controller leader and a gateway | 9,598 | 4,353 |

The two leader rows predate the longer [health timeout after an election](../docs/architecture.md#gateway), whose effect at these
sizes is not measured.

## Other networks, at 42,000 robots

| | `evidence_to_revert_ms` | Median `saved_to_revert`, ms | Freshness p99, ms |
|---|---|---|---|
| 80 ms round trip, 10 ms jitter and 0.5% packet loss each way between robots and servers (seed 504). Times include that delay | 1,091; 892; 872 | 155; 108; 103 | 583 |
| 1,000 workers of 42 robots on 234 machines (seed 503) | 752 | 210 | 1,207 |

## With standby connections

One run at each size, with two to four processes per machine and
`--set effects.0.onset=20s --set live.actions.0.duration=20s`.

| | 42,000 robots (`dd5939f`, seed 701) | 1,000,000 (`1bfee80`, seed 702) |
|---|---|---|
| Machines; cores | 9; 58 | 148; 688 |
| Gateways; partitions | 9; 1 | 129; 12 |
| `evidence_to_revert_ms` | 1,055 | Not measured |
| The same with the leader and a gateway killed | 3,030 | Not run |
| Cores of gateways, ingest and controllers in the storm | 2.0, 1.0, 0.4 | 50, 15, 2.2 |
| Server CPU per offered report, µs | 8.0 | 6.7 |

The larger run had `site_activations_per_second` at 1,000. It acknowledged 10.0 million reports/s and rolled back, but **it was
stopped during the history check, so it has neither a verdict on the promises nor revert times**. Of 975,000 canaries, 137,000
still ran the candidate 1.8 s after the evidence, and 2,446 after 6.8 s, when about 4,000 robots were offline. During model
downloads the gateways' machines were saturated, mostly by the tunnel, and freshness p99 reached 20 s. Two partitions held an
election as the rollout started.

## One machine

`growth-42k.yaml --set fleet.robots=125000 --set live.cluster.partitions=3` runs 16 nodes with default options and all robots on one
32-vCPU machine, which the rollback saturates. About 108,000 robots revert, in a storm of 1.26 million reports/s.

| | `d6e03f2`, seed 1415 | `96e5650`, 1491 | `96e5650`, 1492 |
|---|---|---|---|
| `evidence_to_revert_ms` | 1,498 | 1,090 | 1,299 |
| Largest generator lag, ms | 822 | 636 | 692 |
| Freshness p99, ms | 623 | 415 | 463 |
| Server CPU per offered report, µs | 6.3 | 6.3 | 6.5 |
| Largest server RSS, GB | 2.11 | 2.01 | 2.05 |

On the same host, a storm of 42,000 robots (`fleet-rollback.yaml`, `d6e03f2`) took 7.7 µs per report.

## Sizing

The layouts of the [growth runs](#growth), and their use in the first storm:

| | 42,000 robots | 250,000 | 1,000,000 |
|---|---|---|---|
| Gateways; cores used in all | 6; 2.9 | 35; 16 | 141; 70 |
| Largest gateway RSS | 0.8 GB | 0.9 GB | 1.0 GB |
| Partitions | 1 | 4 | 16 |
| Ingest nodes; cores used in all | 3; 1.9 | 4; 6.8 | 16; 27 |
| Largest ingest RSS | 3.1 GB | 5.7 GB | 9.6 GB |
| Controllers; cores used in all | 3; 0.8 | 3; 1.3 | 3; 2.4 |
| Largest controller RSS | 0.6 GB | 3.0 GB | 6.1 GB |

RSS reflects the heap limits above, and is no minimum. A gateway's reached 2.2 GB in later rollouts. Its CPU doubles while
a stage downloads its model, so plan one core per 7,000 robots, plus the network's own cost.

A gateway without spare CPU delays summaries while a stage activates, most of all in its first rollout after a start. With 7,750
robots per gateway (`growth-42k.yaml --seed 1005 --set fleet.robots=15500 --set live.repeat=2` at `d5089d0`, two gateways pinned
with `taskset` on one 32-vCPU machine), the worst 5 s had this freshness p99:

| Cores per gateway | First rollout | Second rollout |
|---|---|---|
| 1 | 2.7 s | 0.56 s |
| 0.5 | 4.4 s | 1.1 s |

At 1,000,000 robots:

- Every gateway gets the whole inventory from every controller. The run imported the fleet first, and then started the
  gateways over 30 s. An import of that size with all gateways connected is untested.
- The start of the first rollout caused an election in 10 of the 16 partitions, and delayed summaries by about 2 s.
