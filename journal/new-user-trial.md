# New-user trial

## Problem

The commands had tests, but nobody had followed the manual without knowing the code. A model that had written none of it did
so: with the two archives unpacked outside the checkout, and from a fresh clone. Each run had three nodes on one machine and
18 agent processes with the Python example. The first run also covered every runbook, approval, a freeze window, retry,
recall, shadow mode, an installation with no history, and wrong paths, typos and repeated commands.

## A bad model reached 100% in 10 s

The example control process had no incidents on a good model, so the matching history had none. A metric below 0.01 events
per robot-hour is exempt from the advance test. With all four exempt and no soak in the default stages, each stage passed as
soon as its canaries ran the candidate. A model that dropped most items reached 100% after 10 s. There it had no controls,
and was still running when we rolled it back 40 s later. `explain` showed 100% evidence of no harm and a rate ratio of 1.00.

| Option | Assessment |
|---|---|
| Refuse the rollout | It also removes the rollback tests, which work for rare events |
| A default soak | Any value is arbitrary: with no events, the history has no time scale |
| Hold a stage that has controls, no advance test and no soak | Chosen. The operator sets a soak or advances, and the plan says so. No test or threshold changes |

Only the chosen option was built. `explain` now prints `-` for a test that does not exist and for a ratio without controls.
The example drops 0.3% of its items on any model, so the tutorial exercises the advance test.

## Other findings

| Finding | Change |
|---|---|
| The runbook and the status warning omitted the `--yes` of `override-restart-rule`, so following them left the cluster without a majority | Both have it |
| Robots do not learn a replacement node's address, and `node replace` refused to reuse the old one | It can be reused. The commands and the runbook mention `agent.yaml` |
| The enrollment example named one controller, which became the only one for certificate renewal | It lists all |
| In the first run from a clone, `--wait` never returned: an agent had dropped a status change, so a reverted robot was listed as unreverted | Commit f10cf92 had just fixed it. We repeated the tutorial afterwards |
| `koru-agent` printed exception class names | It shares the CLI's error conversion |
| A wrong CA file gave only a PKIX message | The message names the expected file |
| `cluster start` after moving the node directories said that it could not run the launcher | It names the directory and `koru server` |
| The error without a majority repeated two sentences for each controller | They appear once |
| A rollback reason read "13 events in 0.0 robot-hours" | Three decimals below one hour |
| No `--version`; no reference for cluster settings or for a plain `rollout advance` | Added |
| The manual required a known-good model before a rollout, but the controller does not | The manual states the behaviour |
| For 108 events per robot-hour, the plan predicted 12 s to detect x10. A far larger effect took 122 s, because nine canaries give nine debounced events a minute | Documented; the estimator still ignores the debounce |

## CLI start-up

`rollout status` against three nodes, four alternating runs each, at a load average of 38 on 32 cores:

| Variant | Wall time | User CPU time |
|---|---|---|
| The JDK's default class data archive | 1.38 to 1.55 s | 1.68 to 1.78 s |
| Dynamic archive | 1.01 to 1.43 s | 1.27 to 1.45 s |
| Static archive from a class list | 0.97 to 1.22 s | 1.15 to 1.27 s |

We chose the static archive. It is no slower, and a separate process writes it, so a failure cannot change the query's exit
code. A truncated archive crashed the JVM with SIGBUS, even with `-XX:+VerifySharedSpaces`. The launcher therefore fsyncs the
file before it renames it, and only `status` and `explain` use it: a rollback never depends on a cache. A class-loading trace
showed the rest of the time spread over picocli, Jackson and TLS set-up, with no single large item.

With the finished launcher, nine alternating runs at a load average of 60 gave a median of 1.27 s (1.13 to 1.48) without the
archive and 0.87 s (0.79 to 1.09) with it. We later [replaced the archive](response-times.md#command-start-up).

## Second trial

At 69d87e8, the tutorial's shell blocks ran unchanged from the unpacked archive in 6 minutes. The runbooks ran on loopback
addresses: an empty disk, adding, replacing and removing nodes, the restart override, suspend, forced recovery, backup and
restore. None needed a change. Earlier runs in this trial had these results:

| Check | Result |
|---|---|
| The units' commands as unprivileged users | Both work. The server exits with 143 on SIGTERM, which its unit now lists as success |
| 244 variants of an inventory, a spec, a history and two replay files | None was misread. `86400.0` and the offset `+0000` were refused, and are now accepted. Exponents stay refused, because they can hide rounding |

## Third trial

A model that had written none of the code followed the manual with 17 agents, limited tokens, webhooks and Chromium. It also ran
379 variants of nine kinds of input file. No file was misread, but the variant that changes only the locale led to the worst finding.

| Finding | Change |
|---|---|
| Without a UTF-8 locale, as in most containers, Java 17 corrupted arguments and output. `--site München` matched nothing, and a label was saved with replacement characters | The launchers select `C.UTF-8`. JVM options alone would not do: arguments are decoded by the C library's locale |
| An operator could recall the fleet's model and make any other the baseline, without the gate | That needs an override token |
| A healthy rollout showed an onset, x2.6 since then, and cohorts at x300 with one event each | The dashboard shows these only from half of the rollback threshold |
| A retired robot's timeline had no decisions, because they were looked up by its current cohort | Each change stores its cohort. Inferring it from the model and the time would misattribute self-reverts |
| `rollback --cohort "$a,$b"` with both unset rolled back everything, and an empty `require_approval:` meant false | Both are refused |
| `agent status` and raw exports had model ids without names, and `start --wait` did not say why it failed | Added |
