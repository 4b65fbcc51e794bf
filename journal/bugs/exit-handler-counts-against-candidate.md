# With hooks, the report of an exit handler rolled back a good model

**Found by** a model reviewer, from the code.

**How it showed.** A hook stopped the robot's program, whose exit handler reported a safety stop on a connection of its own. The stop counted for the candidate, which had not started.

**Cause.** The [detection of a restart](hook-restart-counts-against-candidate.md) took any new connection for the new program, once an earlier one had closed.

**Fix.** A new connection belongs to the new program once it has reported for 0.5 s, or if it is open when the hook succeeds or fails. Its first report is deferred until then, so that a candidate's
collision in it still counts. Later reports of other connections are queued behind it.

**Elsewhere.** A model tester of the clients part found that a revert had no detection, so the restarted old model's events counted for the candidate until the hook exited. It now has the same.

**Test.** `HookSwitchTest.exitHandlerWithItsOwnConnectionReportsUnderTheOldModel` and its neighbours, through the real socket.

**Cost.** During such a switch, reports are a few seconds late, and a new program's [first report can count for the old model](deferred-report-hides-collision.md).

**Remains.** An old program that reconnects during the hook and reports for over 0.5 s looks like the new one. The JDK does not give a socket peer's process id.
