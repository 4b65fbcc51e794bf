# Closing a client dropped its queued reports

**Found by** a model tester of the clients part. With a paused agent, 222 of 600 reports were neither stored nor in a gap, and the
close counted as a crash.

**Cause.** The close tried one non-blocking write, and discarded the rest of the queue with the `detach`.

**Fix.** Both clients write for up to 2 s. They then enlarge the socket's buffer, and send 64 KiB of the queue, a gap for the rest
and `detach`. A close on overflow detaches too. A close without a connection reconnects once to declare its gap.

**Test.** The tests of both clients.

**Cost.** A close can take 2 s. If no agent runs then, the next one reads the gap [from a file](shutdown-loses-last-reports.md).
