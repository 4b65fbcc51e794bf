# New-user trial of the level 7 features

The tester is a model that wrote none of the code. It followed the manual with real processes on one busy machine, at `9886543d`. Each case ran once.

## Findings

| Finding | Outcome |
|---|---|
| A hook switched to a rolled-back model after `rollback --wait` had exited with 0. The agent was killed, its watchdog began a slow `activate`, and the next agent had no `activate` hook. That agent killed only runs without a supervisor | Fixed: it kills earlier switches when a control process attaches, or at the attach timeout. A kill at its start would end the watchdog's revert before anything replaces it. `KilledSupervisorTest` |
| The same result after SIGKILL of the agent, the watchdog and all supervisors, and a rename of the agent directory. The run records were keyed by its path | Fixed in `99785357` |
| `rollout start --queue` with a JWT was accepted, and later failed with "has no role" | Fixed: the entry stores the role and the provider. It has no claims, so any change of the provider fails it. `ExternalActorTest` |
| A rollout report said that no cohort runs the model "any longer", although a rollback of its successor had returned eight cohorts to it. That was the saved reason for the end of its watch | The report now dates the sentence. No test covers the wording |
| A prefetch stays at 0%, without a cause, on a robot that has never had a control process | Documented |

After the fixes, real processes repeated the cases of the first three rows without a failure.

## What held

| Area | Cases |
|---|---|
| Hooks | 43 of 45. Each `activate` started eight waiting programs: a child, `setsid`, `env -i`, a reset `ulimit -x`, `nohup timeout`, a name with parentheses, a chain of short processes, and a thread whose main thread had exited. They switched once `rollback --wait` had returned. The faults were timeouts, failures, SIGKILL, SIGTERM, SIGHUP and SIGSTOP of the agent, its supervisors and its watchdog, with restarts, `nohup` and uutils 0.0.17. They hit switches, start-up hooks and reverts. A 46th case, with SIGINT, never started its hook |
| Earlier fixes | The five reproducers for baselines after a restore, refused uploads, hidden files, the hook log and webhook status 401 exit with 0. Seven more forms of that baseline are refused. Interrupted uploads are listed and can be cancelled, and the loser of two concurrent ones leaves nothing |
| Exports | Parquet, hourly Parquet and the S3 archive had the 160,072 reports of `report totals`, and the first two its takeovers and pick attempts. `--rollout` agreed with the full export, and its candidate arm with the rollout report. Backup, drill and restore worked on SeaweedFS |
| One region first | An inventory with a byte order mark, CRLF and semicolons. The stages had 2 and 8 European cohorts. Twelve wrong specs were refused with their cause |
| Sign-in and tokens | `koru login` with `oidc-provider`, seven invalid JWTs, a wrong issuer and CA, approvers, and tokens limited by label or component |
| Components | Of three concurrent rollouts on 18 robots, the harmful one was rolled back in about 1 s, and the others were promoted. A rollback took along a dependent |
| Models | Prefetch windows, site rates, and two changed releases of 12 MB, which arrived intact |

Not tried: the dashboard's sign-in, token renewal, hook programs of another user, site caches, and AWS itself.

## A second tester of the hooks

Another model ran 24 new cases on `1aaec288`, and broke the promise in 8. They are not fixed, and have no test.

1. Promote a model, and restart the agent with a slow `activate` hook.
2. Send the agent SIGTERM. The hook survives.
3. Replace the agent directory with a copy, enroll again, or change the directory's owner and the agent's user.
4. Start the agent. `rollout rollback --wait` exits with 0, and the old hook then switches to the rolled-back model.

A candidate's hook does the same if the agent, its supervisors and its watchdog get SIGKILL. The probable cause is that `HookRunRecords` finds its records by the directory's inode and owner.
Of the other cases, 13 held, two correctly exited with 9, and one was inconclusive. In two that held, with the hooks removed and no client attached, `--wait` exited with 0 although nothing had reverted the robot.
