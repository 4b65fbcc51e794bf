# A restarted agent confirmed a rollback without its control process

**Found by** a model tester of the leads part. With a frozen control process, `--wait` exited with 0 about 20 s after the agent's
start.

**Cause.** The agent assumed that no process exists if none attaches in 20 s. The clients selected their old fallback before they
had read the new agent's assignment.

**Fix.** The empty file `control.attached.BOOT_ID` records an attachment for the present boot, and the next agent confirms nothing until a process
attaches. A process id was rejected: Java 17 cannot read the peer's, and containers have their own. Both clients wait up to 0.5 s
for the first assignment.

**Failed attempt.** The marker was first a symbolic link to the boot id. A copy of the directory that follows links failed on it.

**Test.** `SocketControlProcessTest`, `AttachmentMarkerTest`, `clients/python/tests/test_runner.py`.

**Cost.** If the control process ends while no agent runs, the robot stays unconfirmed until another attaches or the machine
reboots.
