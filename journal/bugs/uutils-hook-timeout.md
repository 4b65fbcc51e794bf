# With uutils, the child of a timed-out hook activated a rolled-back model

**Found by** a model tester of the public part.

**Cause.** The agent started each hook through `timeout -s KILL`. GNU's kills the process group, and that of uutils, Ubuntu's default since 25.10, only its direct child. Neither
killed a descendant in another group, and nor did the watchdog.

**Fix.** A Bash supervisor runs each hook, with the function that the watchdog also uses. It waits with `read -t`, and then stops and kills the hook's descendants and process groups,
which it finds in `/proc`. It has its own process group, so it outlives a kill of the agent's. A timer in the agent would not run while that is frozen or dead.

The agent's other uses of coreutils, checked with uutils 0.0.17:

| Use | Result |
|---|---|
| `stat -c %.9Z` | uutils omits the fraction, so the watchdog read the whole model before every revert. It now takes the fraction from `%z` |
| `timeout` and `cat` in the log relay | [Replaced](log-relay-loses-lines.md) |
| `sha256sum`, `sleep`; the launchers' `readlink`, `dirname`, `sort` and `head` | No difference |

**Detached programs.** A second model tester started the switch program with `setsid -f`, or as `(timeout 60 PROGRAM &)`. It had lost its parent and left the group, so it survived
and activated the rolled-back model. Each run of a hook now has a random `KORU_HOOK_RUN_ID`, and both kills include the processes that have it. Matching the session would miss `setsid`,
and Bash cannot become a subreaper.

**A new environment.** A third model tester used `env -i setsid -f`, and Python's `Popen(env=..., start_new_session=True)`. Both programs activated the rolled-back model after `rollback --wait`.
The run id is now also the soft `RLIMIT_LOCKS`, which Linux has not enforced since 2.4, and which `/proc` shows for every user's processes. An inherited descriptor would not do, because Python closes those.

**Another user.** That tester also ran the program as another user, as `sudo` does. The kill failed unnoticed, with the same result. Each killer now appends such survivors of `activate` to a file.
The next `activate` runs at once, waits for them, and runs again. Waiting first would delay a hook that can end them itself, and a list in the agent's memory would be lost to the watchdog and the next agent.
The watchdog stops the robot after one hook timeout of waiting. Open, and known from the code only: a survivor that has detached and reset its limits, a read-only agent directory,
and a switch to no model, whose `safe_stop` waits for nothing.

**Cancellation at the start.** Of 149 hooks that were cancelled within 2 ms of their start, 3 ran to their end: the supervisor had forked into a new process group between the agent's scan and its kill.
The agent now gives each supervisor a `KORU_HOOK_SUPERVISOR_ID`, and kills what has it. None of 399 then ran on. The run id cannot serve, because the supervisor's own kills would then include itself.

**Failed hooks.** A hook that exited with an error left its programs running, and one of them activated the rolled-back model too. Killing them was first rejected, because a hook that fails may have
restarted the old model's program. But a timeout already kills that program, and the `activate` that follows may exit with 0 only if its model runs. The supervisor now kills a failed `activate`'s group and run id
before it reports the failure. A declined switch has changed nothing, and the programs of a failed `safe_stop` may still stop the robot, so those stay.
If the supervisor is itself killed during that scan, the group is already stopped, but a detached program can escape.

**The watchdog's hook.** The same race remained in a watchdog that was killed just as it began its revert. In one of four runs of `HookSwitchTest` on a loaded machine, its `activate` ran on without a timeout,
and could have undone a later switch. Every watchdog now has a supervisor id too. Like a supervisor, it exits with its first successful hook, so that hook's programs stay.

**A killed supervisor.** A [model reviewer](../review-of-changed-tests.md#hooks) sent SIGKILL to the supervisor, alone or with the agent. Every kill had begun at a live supervisor, so all seven programs activated
the rolled-back model. The agent now chooses one id for a supervisor or watchdog and its hooks, which replaces both ids above, and creates a file with that id before the start. A supervisor that finishes its run deletes the file.
A run is killed by its id, without any ancestor: by each shell whose child dies from a signal, by the agent when the outermost shell does, by the watchdog before its revert, and by the next agent. The watchdog no longer
gets a process id, which had reached it only after the hook's start.

| Location of the record | Judgement |
|---|---|
| The agent's memory | Lost with the agent. It is used as well, so a live agent needs no file |
| The agent directory | A revert would wait for a disk that can hang. Used only if `/dev/shm` is not writable |
| **`/dev/shm`** | Outlives every process but not the kernel, like the run |
| A record of finished runs instead | Its loss would kill the program that controls the robot |

The name first had the directory's path, and a model tester hid a run by renaming the directory. It now has only the device and inode.

`KilledSupervisorTest` kills each subset of a supervisor's four shells and a watchdog's three, with the others stopped, and with the same agent, the watchdog or the next agent as the successor.

**Ignored signals.** Under `nohup`, the watchdog's hooks ignored SIGHUP. GNU's `timeout` had hidden that for the others. Neither the JVM nor a shell can restore a signal that was
ignored at its start. An interactive Bash restores SIGHUP alone, but competes for the terminal, and JNA needs a writable directory for its library. Hooks now start through
`env --default-signal`. Where `env` lacks that option (GNU before 8.31, uutils 0.0.17), they inherit what the agent ignores, which under systemd is nothing.

**Test.** `HookRunnerTest.timeoutKillsEveryProgramOfTheHook`, `cancellationKillsEveryProgramOfTheHook` and `failureKillsEveryProgramOfTheHook`, `AgentProcessTest.hookInheritsNoIgnoredSignal` and `programOfAnotherUserCannotUndoALaterSwitch` (which needs root), and `HookWatchdogTest`. `.ci/checks/uutils` repeats them with uutils.

**Cost.** Three Bash processes for each running hook, instead of one `timeout`.
