# A check of the fixes of wrong answers

The tester is a model that wrote none of those fixes. It checked `d8c0ea1f` on three overloaded cores, one run each. **The fix for hooks broke in three ways**, which are [now fixed](bugs/uutils-hook-timeout.md). The others held.

| Fix | Reproducer's exit code | Variations | Result |
|---|---|---|---|
| Programs of hooks | 0 | Eight hooks after a failure, a timeout, a rollback and a kill of the agent | `&`, a pipeline, `nohup setsid`, `timeout` and Python's new session held. Two with a new environment and session, and one as another user, switched after `rollback --wait` in all four cases |
| Baseline after a restore | 0 | `--confirm`, each site alone, `register --known-good` | All refused |
| Refused release | 0 | A taken name, two concurrent uploads, a killed and cancelled one, a truncated file | No file remained |
| Hidden files | 0 | Nested, empty, linked, the only file, a clash with `--hardware` | Delivered, named or refused |
| Hook's log; webhook 401 | 0; 0 | 401 and 407 with and without a challenge, 403. None for the log | Each status is named |
| Dashboard | No script | Only `watch.test.js`. The original scenarios were not repeated | 4 of 4 passed. The ratios after a promotion were not checked |
| Timeline, worst sites, retry's counts, site cache | By hand, with eight agents | | All four right |
| Late flag; count of lost reports | By hand | The agent frozen for 14 s, and killed three times | 38 of 38 flagged; 848 sent, 702 stored and 146 in gaps |
| Rolled-back downgrade; moved robot | By hand; `RevokedModelTest` only | | The model did not return; passed |

After the first two fixes, the eight hooks ended on the known-good model in those four cases with GNU's coreutils and with uutils, and after a SIGTERM and a freeze of the agent (five hooks with uutils).
The other user was `setpriv --reuid` under an agent without `CAP_KILL`, not a real `sudo`. A first script restarted the agents without waiting for the old ones' exit or the saved rollback.
In two of its runs most hooks then switched and reverted, probably under a new grant, and after SIGTERM the other user's robot stayed on the candidate, unconfirmed. Neither recurred once the script waited.

`upgrade.py` had no older agent in the last rollout of four of its seven paths. All now have agents of `9eedafde`. Three of the four were run, without a violation: both against the instructions, and the full stop from `1197fe1`.

**Not diagnosed.** One run of `HookSwitchTest` at `d8c0ea1f` left three Bash processes, which held Maven's output for 8 minutes. A killer that is itself killed between its SIGSTOP and SIGKILL could do that.
