# Response times for operators

## Problem

Three targets were missed on a loaded machine without connected robots: the dashboard's first load (1.7 to 2.0 s against
1 s), the first `rollout status` (1.5 to 1.9 s against 1 s), and an import of 1,000,000 rows (up to 11.9 s against 10 s).

We first replaced two scripts with `benchmarks/response-times` and ran it on an idle machine. Two of the misses were the
load: the unchanged code (27517c0) loaded the dashboard in 0.52 to 0.67 s and imported in 4.3 to 5.1 s. At a load average of
68, the same import took 22 s. Figures below that name a load average are from a shared 32-core machine.

## Command start-up

`rollout status` loads 3,800 classes. The class data archive of [the new-user trial](new-user-trial.md) could not help a first
call. Rows within a group are medians of 6 to 9 alternating runs.

| Group | Variant | Wall time | CPU time | Kept |
|---|---|---|---|---|
| `explain`, load 22 | No archive | 1.23 s | 1.86 s | |
| | Archive | 0.79 s | 1.46 s | no |
| | TLS and Jackson initialized in parallel with picocli | 0.96 s | 2.00 s | yes |
| | Both | 0.79 s | 1.59 s | no |
| `status` with parallel initialization, load 39 | No further change | 1.07 s | 1.77 s | |
| | One C1 thread | 0.88 s | 1.35 s | yes |
| | That, without `--enable-native-access` | 0.84 s | 1.35 s | no |
| | That, with G1, no performance counters and no reflection inflation | 0.86 s | 1.36 s | no |
| | That, with only the client's jars on the class path | 0.72 s | 1.23 s | the class path |
| `status` through the launcher, load 38 | Parallel initialization only | 1.04 s | 1.58 s | |
| | All three kept changes | 0.82 s | 1.22 s | |
| | The same on two cores | 0.91 s | 1.21 s | |

Two guesses were wrong. We removed the archive after the first group, expecting 0.7 s on an idle machine; it measured 0.99 s.
And we had dismissed the class path, because at a load of 70 it saved only 0.06 CPU seconds. The compiler thread count turned
up in a run that combined every option that we could think of.

The three changes match the archive's time, also on a first call, with no cache directory or background process. The main
thread waits for both initializers before it uses either library, because concurrent class initialization can deadlock.

## Dashboard

The first load needed seven sequential round trips: the page, three levels of modules, and three of data. A follower also
decoded and encoded each response. With module preloading, concurrent data requests, relayed bytes and at most 100 rows per
table, three alternating runs on the idle machine gave these times. We did not measure the four changes separately.

| | Before | After |
|---|---|---|
| 2,500 cohorts, first load | 517, 668, 526 ms | 461, 395, 401 ms |
| 60,000 cohorts, first load | 1,514, 1,977, 1,784 ms | 1,764, 1,783, 1,457 ms |
| 60,000 cohorts, median of three loads | 936, 1,209, 987 ms | 817, 788, 757 ms |

The first load at 60,000 cohorts did not improve. The page no longer fetches the cohort list again after each decision of
the displayed rollout, which it did exactly when a rollback was in progress.

With the onset chart and the fleet view, the page has 22 files, and it missed its target on a busy machine (1.14 s). A trace
showed about 100 ms of work on the browser's main thread. The files took 300 ms over six HTTP/1.1 connections, and each of two
rounds of data 200 to 400 ms. A page that names its rollout now makes both rounds at once. The next run, on cores that other jobs
also used, gave 1.17 s, so we cannot claim a gain. Bundling the modules needs a build step with Node.js, and HTTP/2 a new
connection limiter; neither was tried. The first release loaded in 0.33 s on the idle machine.

## Mass enrollment

A sweep of the commands at 1,000,000 robots found nothing slower than the imports. Enrolling a whole fleet over 16 connections
did find a problem. After 18,000 enrollments, 675 of 709 samples on the thread that saves decisions were in the search for the
idempotency key, which reads up to 100,000 audit records. On the query thread, 198 of 354 were in two scans of the inventory.

An index of the keys would have to be rebuilt with each snapshot. Instead, an enrollment has no key: each attempt issues a
certificate, so each is audited. Robots are found through an array of name hashes. The rate at 42,000 robots went from 380/s
at a load of 125 to 760/s at a load of 50, so the ratio proves little; it now does not fall up to 40,000 enrollments. Other
mutations still search the keys linearly.

## Other findings

- The profile of an import showed the webhook dispatcher querying every node and partition four times a second, on each
  controller, with no webhook configured. It now reads only the list of webhooks. We did not measure the gain by itself.
- History batches now go to all partitions at once. The benchmark cannot show a gain, because the default for three nodes
  became one partition in the same period. Across both changes, the import of 420,000 rows went from 9.3 to 12.3 s.
- Exporting 1.5 million reports took 39 s as CSV and 62 s as JSON Lines at a load of 119, with 16 and 19 CPU seconds in the
  client. We did not optimize it.
- The test of the Grafana queries required only that series exist, and so missed a counter that was never incremented. It now
  connects robots and requires values above zero. The panel of sealed segments is exempt, since the first is sealed after 10 minutes.

## Earlier runs

These used a 32-vCPU AMD EPYC virtual machine. Cells are the median (worst).

During 8 exports, 50 dashboards' polls and a 1 GiB upload, freshness p99 of evidence rose from 145 ms to 411 ms in its worst 5 s,
against a target of 500 ms. An explanation then took 65 ms, and up to 4.9 s among 250 new connections. That run was at `1f9f400`, with
the clients on three cores of their own. On the servers' cores, they delayed the simulated robots, and freshness p99 reached 5.6 s.

These figures are from the first release, with 1,000,000 offline robots in 60,000 cohorts on that machine when idle:

| | Time |
|---|---|
| `koru fleet import`, with a target of 10 s; one that moves every robot | 5.4 (5.5); 4.2 (4.6) s |
| A decision during that import | 19 (216) ms |
| `koru fleet import-history`, 420,000 rows | 12.3 (13.0) s |
| `koru rollout start`; a rollback | 6.9 (7.5) s; 50 (53) ms |
| Rollout page | 0.79 (1.78) s |

## The last run with 42,000 robots

It predates `9eedafde`. Cells are the median and, in parentheses, the worst sample, first calls included. Misses are bold.

This is one run of `--skip-inventory --skip-side-load`, with 42,000 connected robots in the widest gated stage. Servers, robots
and clients had 15 vCPUs of a 32-vCPU AMD EPYC virtual machine, whose other vCPUs were busy.

| | Target | Time |
|---|---|---|
| Status; explanation | 100 ms | 11 (31); 12 (38) ms |
| Progress; worst robots | 200 ms | 8 (22); 22 (41) ms |
| Fleet summary; one site's; robot list; stuck robots | 200 ms | 13 (31); 9 (19); 22 (54); 19 (29) ms |
| Timeline; audit filter | 200 ms | 10 (31); 7 (10) ms |
| Rollout page | 1 s | 0.45 (0.75) s |
| Fleet page; robot page; audit page | 1 s | 0.37 (0.50); 0.24 (0.28); 0.25 (0.26) s |
| `koru rollout status`; `explain`, mostly JVM start-up | 1 s | 0.99 (**1.10**); **1.04 (1.10) s** |

On 12 vCPUs that other jobs also used, the rollout page took 1.17 s.
