# Where the time goes, with regions

**At both sizes the machines now mostly wait: for the statistics, and then for the last robot's packet.** [The final code](#the-final-code) has the current table. Earlier, at 1,000,000 robots, the burst of orders lost packets, and after a region's loss the gate thread was the bottleneck.

## Questions for separate machines

One machine has no round trips, loss or regions of its own. On the regional network of [the first table](where-time-goes-9eedafde.md):

1. At 42,000 robots, how much of `evidence_to_revert` do nearest gateways, orders on both paths and the larger windows remove, and what remains?
2. What does the loss of each region add, and how many dials does it cause?
3. What do the counters that bypass the partitions gain, with and without the ingest nodes?
4. At 1,000,000 robots, is the storm sustained without elections, at what CPU time per report, and does the fleet survive a region's loss?
5. With withdraw-first, the activation log and components in the product, does the run at 42,000 robots keep its times, with a clean history? What do three components cost against one?
6. With tests at every event and cheaper gateways, is `evidence_to_revert` within 600 ms at 42,000 robots, and within 1.5 s without a region?
7. At 1,000,000 robots with fixed heaps and the cheaper gate thread, do the elections end, and how long do the revert and the recovery take when a region is cut off before the onset?
8. At 1,000,000 robots with a summary period of 4 s, fewer packets in a rollback and gauges in one array, which rows of the aim are met, with the history checked?
9. Do the final code's runs at both sizes keep those times, and do three components now cost as little as one?

## Set-up

The layouts and scenarios are those of the first table, with `region` on every node. Traffic is tunnelled on the machines' own cores, whose speeds differ by up to a factor of 2.
All runs predate [withdraw-first](withdraw-first.md). Each build ran once, with several rollouts, so old and new did not alternate three times.

| Run | Commit; seed | Adds | Gateways | History |
|---|---|---|---|---|
| Old | `9eedafde`; 9202 | | 12, on run B's machines | No violation |
| A | `a4b9fec0`; 9201 | Regions, nearest gateways, orders on both paths, windows | 6 | No violation |
| B | `39873f2c`; 9202 | Counters straight to the controllers and on the standby; dials hedged across regions | 12 | **2 violations** |
| M | `a62c0901`; 9204 | 1,000,000 robots; uplink pacing | 132 | **Not checked** |

Run B flagged 46 timely reports of two robots as late. A silent standby had been activated seconds before its first frame; `9689b694` fixes that, and has not run on separate machines.
Run M was stopped by mistake 17 s into its history check.

## Phases

Milliseconds, for each rollout without a fault. The first of each run has cold JVMs. A robot's switch adds 200.

| Phase | Old | A | B | M |
|---|---|---|---|---|
| Onset to the reference gate's alarm | | 1,509; 1,486; 1,639 | 1,485; 1,754; 2,044 | 1,315; 862; 996 |
| That alarm to the first order | | 95; 341; 28 | **395**; 17; 25 | **1,137; 1,074; 674** |
| Order to half of the robots | | 186; 112; 117 | 135; 120; 127 | 145; 155; 125 |
| to 90% | | 371; 252; 242 | 202; 176; 180 | 299; 308; 243 |
| to 99% | | 913; 400; 385 | 250; 232; 274 | 689; 665; 405 |
| to the last | | 1,214; 676; 441 | 451; 393; 424 | **2,961; 2,762; 2,449** |
| Workers finished: half; 90%; last, of the third rollout | | 239; 437; 441 | 323; 398; 424 | 619; 721; 2,449 |
| `evidence_to_revert` | 978; 1,045; 804 | 1,309; 1,017; 469 | **846**; 410; 449 | **4,098; 3,836; 3,123** |
| Its limit, as in the first table | 180 | 180 | 180 | 190 |
| `onset_to_revert` | 3,546; 2,786; 2,372 | 3,336; 2,781; 2,322 | 2,535; 2,366; 2,697 | 7,283; 4,901; 4,707 |

## Use of the machines, from the onset to 90% of the robots

Shares of all cores: Java; kernel and tunnel; stolen by the host; idle. B is its second rollout and M its third.

| Role | B | M | Disks busy | Waits for |
|---|---|---|---|---|
| Controller | 6; 4; 0; 89% | 19; 16; 14; 52% | 0% | B: events. M: its one gate thread |
| Ingest | 5; 3; 2; 90% | 18; 12; 13; 56% | 2%; 11% | Batches. It is no longer on the path of a revert |
| Gateway | 13; 15; 7; 66% | 16; 18; 22; 44% | 2%; 3% | Frames, and then the order |

**The gate thread.** In M it used 0.25 to 0.4 cores before the harm, and 0.92 to 0.99 during it, on every controller. A flight recording of the second rollout
has 75% of its samples in the detectors: 26 to 36% in `CusumDetector.confirmFastAlarms`, which builds a `RateComparison` per local alarm, and 38 to 46% in the
interim looks, mostly in `RateComparison.narrowScope`. The recording continues for 5 s after the order, so it does not show what preceded that.

**The last robots.** In B, the slowest worker's last robot got the order on its standby, 120 to 140 ms after the 99.9th percentile or sooner.
In M's first rollout the two slowest workers shared one machine, whose median robot took three times the fleet's; the simulated robots lagged by up to 8 s in that run, and hosts stole a fifth of the CPU time.
So part of M's tail is the load generator. The gateways also retransmitted 1.4 to 4.3% of their packets, against a configured loss of 0.5%.

## Faults

One rollout each. A region was cut off for 16 s, from about 2 s before the onset.

| Fault | Run | `evidence_to_revert` | Alarm to order | 99% deliver again after | Dials per lost connection |
|---|---|---|---|---|---|
| East; west; Europe cut off | A | **12,275; 2,813; 12,231** | 992; 1,099; 24 | 6.3; 5.9; 7.2 s | 0.9; 1.1; 1.0 |
| The same | B | 963; 1,383; 1,160 | 18; 62; 42 | 6.2; 5.6; 5.3 s | 1.0 each |
| Every ingest process frozen for 40 s, from 10 s before the onset | B | 304 | 21 | | |

- In A, incidents of the robots on the lost gateways waited for the 3 s silence timeout. The copy of their counters on the standby removed that second.
- In A, a few robots without a standby dialled the lost region for 10 s. Six gateway processes also reached their 20,000 descriptors after a cut, and evicted standbys, so B has twelve. B's gain is that of both changes.
- In M, the east was cut off for 36 s, but only from 7.5 s after the onset, so **the revert under that fault is unmeasured**. The fleet did not collapse: at most 177,000 robots were stale in a 5 s sample,
  and under 1% after about 16 s, with later peaks of 1.6%. The storm fell to about 8 million reports/s for 10 s. The freshness p99 stayed above 4 s until after the heal.

## Throughput

| | 9eedafde | Now |
|---|---|---|
| 42,000: backlog of 32 million reports during a storm (`39873f2c`, seed 9203, no violation) | 300,000 reports/s | 1,660,000 reports/s, with a freshness p99 of 539 ms. The gate began one probe of one cohort of that good model |
| 1,000,000: storm | 1 to 9 million reports/s | 9.5 to 10.7 million in the first two storms, and 8.5 to 11.3 in the third, before the cut |
| Elections without a fault | 125 | **6**, and one of the controllers during the import. Ingest nodes had 20 collection pauses of over 250 ms, the longest 1.1 s |
| Server CPU per report, in the 8 s before each onset | 14 µs or more | **6.9; 8.8; 7.4 µs**, of which the gateways have three quarters. The second includes flight recordings |

## What stands in the way

1. At 1,000,000: the gate thread, collection pauses on ingest nodes, and 52 to 62 gateway cores.
2. Every robot of a rollout opens a download connection at its start. At 1,000,000 that raised the freshness p99 to 1.7 to 9 s, and closed 290,000 connections in the first rollout.
3. The cluster's gate can miss the look at which the reference gate alarms. We first took that for cold code; see below.
4. With a region cut off, the last robots have one path, so each lost packet costs a retransmission timeout.

## With withdraw-first and components

Run C is `e8ed6ac5` with seed 9301, on run B's layout with fixed heaps. Run K is the same build with seed 9302 and three concurrent rollouts, of which one does harm.
Neither history has a violation. Each ran once, without an old build beside it. Hosts stole 15 to 27% of the gateways' CPU time, against 7% in run B, so B and C differ in more than the code.

| Phase, ms | C | C: east; west; Europe cut off | C: ingest frozen | K |
|---|---|---|---|---|
| Onset to the reference gate's alarm | 1,330; 1,316; 1,502 | | | 1,891; 1,455; 1,452 |
| That alarm to the first order | 36; **800**; 24 | 36; **877; 476** | 34 | 45; 17; 8 |
| Order to half of the robots | 140; 119; 131 | 148; 166; 150 | 167 | 172; 131; 134 |
| to 90% | 255; 257; 268 | 255; 248; 239 | 252 | 341; 271; 293 |
| to 99% | 341; 513; 577 | 459; 286; 381 | 315 | 464; 383; 559 |
| to the last | 500; 999; 696 | 900; 1,075; 866 | 677 | 1,168; 525; 909 |
| `evidence_to_revert` (limit 180) | 536; **1,799; 720** | 936; **1,952**; 1,342 | 711 | 1,213; 542; 917 |
| `onset_to_revert` | 2,140; 3,773; 2,565 | 3,280; 3,488; 3,130 | 2,202 | 3,738; 2,788; 3,073 |
| Server cores in the storm | 4.2; 4.1; 4.0 | | | **6.4; 5.3; 5.4** |

After each cut, 99% of the robots delivered again within 5.1 to 6.2 s, with 1.0 dials per lost connection. Up to the 90% of C's third rollout, the shares of Java, kernel and tunnel,
stolen and idle time were 6, 6, 10 and 78% on the controllers, 6, 4, 8 and 81% on the ingest nodes, and 16, 16, 17 and 51% on the gateways. Disks were busy for at most 5%. So the machines mostly wait.

- **Missed looks.** In three of ten rollouts the order came 476 to 877 ms after the reference gate's alarm, and in the others within 45 ms. Looks happen only at the ends of fixed windows,
  so a gate that lacks a few events at one look waits for the next significant one. That is the probable cause: the controllers were mostly idle, but their looks were not logged.
  A [test at every event](every-event-tests.md) has since replaced the short windows.
- **The last robots** of C's second and third rollout all ran on one machine, whose generator lagged by 672 ms in the second. Part of that tail is the load generator.
- **Three components** cost 1.3 to 1.5 times the server CPU time of one, against an aim of 1.2. The ingest nodes rose most, from 0.7 to 1.3 cores. They were not profiled.

## With tests at every event

Runs D and L are `5d54b803` at 42,000 robots, on run C's layout, with seeds 9401 and 9402; L has three components. Neither history has a violation. Run N is `f4f0b43e` at 1,000,000 robots, with seed 9404.
Each ran once, without an old build beside it. They add the [tests at every event](every-event-tests.md) and the [gateways' changes](gateway-cpu.md). Hosts stole 1 to 16% of the gateways' CPU time, less than in run C.

**N's history is unchecked.** One worker machine started three minutes late, which used the budget of the third rollout and of the check.

| Phase, ms | D | D: east; west; Europe cut off | D: ingest frozen | L | N | N: east cut off |
|---|---|---|---|---|---|---|
| Onset to the reference gate's alarm | 1,838; 1,010; 1,130 | 1,723; 678; 1,702 | 1,116 | 1,716; 982; 1,107 | 858 | 538 |
| That alarm to the first order | 69; 56; 79 | -159; 137; 84 | **411** | **217**; 72; 104 | **384** | **5,373** |
| Order to half of the robots | 125; 114; 103 | 121; 147; 108 | 127 | 143; 110; 126 | 218 | 219 |
| to 90% | 241; 195; 175 | 177; 211; 172 | 177 | 263; 240; 208 | 385 | 386 |
| to 99% | 352; 281; 236 | 236; 258; 258 | 218 | 426; 348; 335 | 772 | 777 |
| to the last | 527; 379; 310 | 686; 588; 704 | 304 | 700; 577; 810 | **2,230** | **6,964** |
| Workers finished: half; 90%; last, of the last rollout | 227; 279; 310 | 393; 522; 704 | 237; 290; 304 | 371; 458; 810 | 758; 1,083; 2,230 | 2,359; 4,740; 6,964 |
| `evidence_to_revert` (limit 180; 190 in N) | 596; 435; 389 | 527; 725; 788 | 715 | **917; 649; 914** | **2,614** | **12,337** |
| `onset_to_revert` | 2,639; 1,649; 1,720 | 2,453; 1,605; 2,692 | 2,033 | 3,047; 1,955; 2,664 | 4,467 | **13,078** |
| Server cores in the storm | 3.5; 3.0; 2.9 | | | 4.1; 3.5; 3.2 | 60.5 | 58.7, before the cut |

The cuts began about 2 s before the onset, and in N 1.5 to 4 s before it, because the partition took that long to reach every machine. After each cut of D, 99% delivered again within 5.1 to 5.9 s, with 1.0 dials per lost connection.
Three components cost 1.10 to 1.17 times the CPU time of one, but 1.5 to 2.3 times the `evidence_to_revert`, nearly all in the last tenth of the robots. The cause is not known.

| Share of the cores up to the 90%: Java; kernel and tunnel; stolen; idle | D, third rollout | N | Disks busy |
|---|---|---|---|
| Controller | 9; 6; 9; 77% | 20; 16; 7; 58% | 0% |
| Ingest | 4; 3; 5; 86% | 14; 11; 9; 64% | 4%; 10% |
| Gateway | 14; 16; 2; 69% | 17; 21; 13; 49% | 1%; 5% |

N carried 9.9 million reports/s at **6.0 µs** each: 4.2 on the gateways, 1.5 on the ingest nodes and 0.3 on the controllers. It had no election from the robots' connection until the cut. One came before that, and six more in the 35 s after those of the heal.
With the east cut off, at most 216,000 robots were stale in a 5 s sample, and under 1% from about 21 s on.

What stands in the way at 1,000,000:

1. **After a cut, the gate thread is saturated** on both remaining controllers, for at least 9 s. Gateways then send gauges for the delayed partitions. With 17 robots of a cohort on as many gateways, that is nearly a row per robot,
   and `GatewayGauges.addGauges` subtracts and adds each row through several cache misses. It had 30 to 39% of the thread's samples, the partitions' updates 26 to 28%, and the detectors 21 to 25%. Sums in flat arrays for each model, outside that thread, should remove the first.
2. **The order's burst loses packets.** The gateways retransmitted 9.4% up to the 90% of the first rollout, against 0.6% before it. The last 0.1% of the robots then took another second.
3. **A rollout's start closes connections**: 500,000 in the first, while downloads began, with a freshness p99 of 5 s. No fault was injected. Download connections may be among those counted.
4. Ingest nodes still had collection pauses of up to 456 ms.

## The final code

Each run had new machines, except that F and H followed E and G on theirs. No old build ran beside them, and no history has a violation.

| Run | Robots | Commit; seed | Adds |
|---|---|---|---|
| O | 1,000,000 | `2ab484eb`; 9501 | [Gauges in one array](gate-thread.md), a [summary period of 4 s](summary-period.md), [staged packets](rollback-burst.md), and a third process on each eastern gateway machine |
| P | 1,000,000 | `81c2e88f`; 9521 | The gate's warm-up, paced downloads, half as many batches, and longer sleeps of the gateways' threads |
| E, F | 42,000, with one and three components | `fb3bbd3b`; 9511, 9512 | The same code, in which the staging also delayed a small fleet's standby orders |
| G, H | The same | `5cec0560`; 9531, 9532 | No such delay below 250,000 robots |

In O, hosts stole 21% of the gateways' CPU time, and 61% on the worker machine that had the last robots. So P started 16 spare machines, measured each machine's stolen time under a load of 3 s,
and left the worst gateway and worker machines of each location unused. Its gateways lost 7%. **P's gain over O is that of the code and of the machines together.**

| Phase, ms | O | O: east cut off | P | P: east cut off |
|---|---|---|---|---|
| Onset to the reference gate's alarm | 737; 463 | 619 | 592; 648; 615 | 487 |
| That alarm to the first order | 327; 540 | 422 | 295; 253; 312 | 783 |
| Order to half of the robots | 190; 212 | 194 | 169; 148; 141 | 175 |
| to 90% | 378; 351 | 357 | 298; 253; 253 | 300 |
| to 99% | 761; 612 | 614 | 502; 375; 357 | 587 |
| to 99.9% | 1,216; 889 | 914 | 760; 499; 457 | 873 |
| to the last | 2,431; 1,392 | 5,987 | 952; 1,103; 884 | 7,120 |
| Workers finished: half; 90%; last, of the last rollout | 661; 866; 1,392 | 971; 1,715; 5,987 | 383; 476; 884 | 920; 1,216; 7,120 |
| `evidence_to_revert` (limit 190) | **2,758; 1,932** | 6,409 | 1,247; 1,356; 1,196 | 7,903 |
| `onset_to_revert` | 4,129; 2,699 | 7,229 | 2,348; 2,485; 2,012 | 8,594 |
| Server CPU per report, µs | **5.0; 5.3** | | 3.5; 3.6; 3.5 | |
| 99% deliver again, s; dials per lost connection | | 10.6; 1.10 | | 18.7; 1.12 |

Neither run had an election without a fault. The cut region had the controllers' leader in O, but not in P. A profile of O's second rollout shows that the tick that decided ran for 460 ms,
which the warm-up addresses. P's 3.5 µs are 2.4 on the gateways, 0.8 on the ingest nodes and 0.3 on the controllers.

| Phase, ms | E | E: regions cut off | F | G | G: regions cut off | H |
|---|---|---|---|---|---|---|
| Onset to the reference gate's alarm | 1,346; 1,065; 817 | 1,264; 1,549; 783 | 916; 1,309; 1,206 | 1,290; 710; 850 | 858; 835; 963 | 1,505; 860; 879 |
| That alarm to the first order | 166; -37; 1 | -1; -61; -1 | 116; 28; 40 | 101; 105; **431** | 79; 130; 118 | 81; 139; 122 |
| Order to half of the robots | 150; 134; 134 | 136; 231; 157 | 179; 164; 179 | 139; 142; 120 | 133; 184; 196 | 173; 155; 158 |
| to 90% | 244; 287; 219 | 216; 457; 253 | 314; 348; 301 | 214; 252; 211 | 213; 360; 348 | 314; 318; 345 |
| to the last | 442; 717; 435 | 850; 1,493; 1,364 | 648; 726; 550 | 432; 512; 415 | 663; 1,168; 1,125 | 649; 787; 1,038 |
| `evidence_to_revert` (limit 180) | **608; 680**; 436 | 849; 1,432; 1,363 | 764; 754; 590 | 533; **617; 846** | 742; 1,298; 1,243 | 730; 926; 1,160 |
| Server cores in the storm | 3.9; 3.7; 3.4 | | 4.5; 4.1; 3.9 | 3.6; 3.5; 3.1 | | 4.1; 3.8; 3.8 |

With every ingest process frozen, E needed 505 ms and G 562. These runs are slower than D, which met 600 ms in all three rollouts. One run each cannot tell the code from the machines.

| Share of the cores up to the 90%: Java; kernel and tunnel; stolen; idle | G, third rollout | P, third rollout | Disks busy |
|---|---|---|---|
| Controller | 7; 4; 4; 85% | 15; 17; 10; 58% | 0% |
| Ingest | 5; 3; 9; 83% | 12; 10; 6; 71% | 5%; 7% |
| Gateway | 17; 17; 5; 61% | 12; 15; 6; 67% | 1%; 3% |

What stands in the way:

1. **The last 0.1% of the robots** take half of the fan-out's time at 1,000,000 robots. With 0.5% loss on each of two paths, some of 500,000 robots probably lose both copies and wait for a retransmission.
2. **With a region cut off, a few robots need 5 to 7 s** at 1,000,000 robots, on their one remaining connection. Gateways retransmitted 43% of their packets then, most of them probably into the cut. The cause was not found.
3. **From the alarm to the order**, 1,000,000 robots still need 250 to 310 ms, against a limit of 77. G's 431 ms was not examined. The cluster's gate sees events in another order, and can cross its threshold later.
4. **Three components** slow the order's path to the 90% by about 100 ms, and the tail by more. The cause is not known.
5. **2.2 µs per report** needs fewer packets: the gateways' kernels and tunnels already use three times the Java processes' time.
