# Reverts and retries on the robot

## Which failures use up a retry

**Problem.** A candidate is abandoned after two crashes or self-reverts. Taken literally, two losses of the controller
majority exhaust every canary and strand a good rollout.

- *Count no lease expiry.* A model that breaks the robot's network then flaps every two minutes for ever.
- *Count it unless a gateway said that it was degraded.* Gateways that lost power say nothing.
- *Decide when contact returns* (chosen). A renewal says how long its gateway has been healthy. The expiry counts only if
  contact returned within 30 s of the revert, through a gateway that was healthy 30 s before it. `LeaseTest` has both cases.

An expiry is never sent to the gate as evidence, because the silence test already covers lost contact. A reboot counts
only in a candidate's first minute, so that battery swaps during a soak do not exhaust it.

## A recall and a power loss

**Problem.** A revert must start before any fsync, and a reboot must not bring a revoked model back. For a candidate both
hold, since a robot boots on its known-good model. For a recalled known-good model they conflict.

Waiting for the fsync does not help: a power loss during the wait has the same result, and a slow disk would delay every
recall. So the robot reverts at once and withholds its status until the fsync. The operator then never sees a confirmation
that a power loss could undo. Without that rule, 51 of the 300 seeds of `AgentFaultTest` fail. With it, 10,000 seeds pass
(`-Dkoru.agent.seeds=10000`).

The first version compared the current known-good model with the last fsynced one. When a recall overtook the write of
the promotion, both were the old model, so the robot confirmed while a write of the recalled model was still in flight. It
now counts the unsaved changes of that slot (`ModelSlotTest`).

## When a robot counts as reverted

**Problem.** The progress counted robots whose last status named the model. A switch that was in progress or unreported
looked like a completed revert, so `rollback --wait` could return early.

- *Send a status when a switch completes* (the earlier fix). It costs a frame, and only narrows the window.
- *Wait `grant_ttl` plus the revert timeout.* Every rollback would take 21 s to report, and a disconnected robot is still missed.
- *A confirmed stamp in the status* (chosen). A revert changes the status anyway, so it adds no frame, and the earlier
  fix's frame is gone.

The agent has the same problem one level down: the control process may begin a switch just before it reads the withdrawal
of the permit. Assignments therefore number their withdrawals, and `running` returns the number.

Requiring every confirmation would make `--wait` hang on one robot in repair, or on a site cache's inventory row. Those
stay listed, but do not block once they cannot hold a lease. The first draft judged that by silence alone. A trial with a
frozen control process showed that a connected robot can be silent too, so it must also be offline.

The whole-cluster seeds now compare the progress with what each robot ran. With the earlier rules, 25 of the seeds 810001 to
810060 fail. With confirmations, none of 810001 to 810150 does.

## The previous model is not always older

After a move to a cohort that is behind, the previous slot holds a model that the new cohort never approved. A slot
therefore records its cohort, and a robot leaves service rather than revert to another cohort's model.

## Hooks have no one to enforce the lease

A program that is switched by hooks would keep the candidate after the agent dies. A service manager's stop command does
not cover a frozen agent. A small shell process holds a pipe from the agent instead, and reverts when the pipe closes or
the last deadline passes.

The first end-to-end test of hooks never switched. It sent no reports, and a gateway grants a candidate only to a robot
whose data reaches the gate. That behaviour is right, and the manual now says so.

## Trial with real processes

One run on a three-node local cluster, with the Python example or hooks as the control process.

| Case | Result |
|---|---|
| Agent killed on a candidate | Known-good model after 0.1 s |
| Agent frozen, with hooks | The watchdog reverted after 118.3 s; the candidate returned 10.8 s after the agent resumed |
| Control process frozen during a rollback | Listed by name, `--wait` timed out, safe stop after about 20 s |
| The revert's hook hangs | Safe stop; listed until a later attempt succeeded |
| Recall while the agent is dead | Listed; reverted 2.0 s after the agent was started |
| 1 GiB model through a site cache, agent killed at 303 MB | Resumed at that offset; peak RSS 103 MiB |
| Join during a rollout, retry, three concurrent rollouts, overlap, freeze window | As documented |

Reading the code found three faults that the trial did not. The Python client never attached again after a refusal, so a quick
restart could leave it without assignments. A recall did not reach cohorts of a class that was imported later. And
`installed_model` was ignored when it was added after the first start.

## A lease expiry no longer uses up a retry

The rule above was wrong. Two Wi-Fi outages of 125 s meet it, and banned a good model. One robot cannot tell them from a model that
cuts its link, and a narrower window only moves the error. An expiry now lengthens the backoff, up to 640 s, and the gate compares
silence with the controls.

## Clocks in containers

A container can have its own `CLOCK_BOOTTIME`. With the agent's ahead, the client saw a lease that ended days later.

- *Send durations.* A client that reads an assignment late would extend it.
- *Read the peer's time namespace.* Its process is invisible from another container.
- *Let `safe_point` carry the client's clock* (chosen). Each permit follows one, and delay in transit can only shorten a deadline.

That left the clients of the first release, which send no clock. Of these options, only the last was built:

- *Probe with a permit whose grant has just expired.* A client that stays on its model proves a lower bound of its clock, even if
  the agent's container is paused later. But every such program loses its first grant, and one that ignores the grant deadline looks
  like a wrong clock and never gets a candidate.
- *A child process that kills the frozen agent at the deadline.* The socket closes, and the client reverts. An agent that was only
  stopped then stays dead without a service manager, and process 1 of a container ignores the signal.
- *The same, with SIGCONT first* (chosen). A resumed agent withdraws the permit itself.

## A read-only directory

The agent cannot replace its socket there. An abstract socket has no permissions, and a fixed name in `/dev/shm` could be taken by
any user. While the disk is writable, the agent therefore leaves a link to a random name in memory, and clients try it second.

## A permit before its watchdog

The test that freezes an agent under a client without a clock failed at a load average of 100: the candidate outlived its lease.
The agent sent the permit and then started the watchdog process, and the freeze fell between the two. It now starts the watchdog first.
