# A parallel build, and the races that it exposed

`./mvnw verify` took 12.7 minutes on 4 cores and on 14, because modules and test classes ran one at a time. A first parallel
attempt failed once in `SocketAcceptorTest` and once in `ClusterRecoveryIT`, and had deleted the logs.

## `SocketAcceptorTest`: a fault in the product

Six JVMs that repeated the test on three cores failed 3 of 150 runs: one abandoned socket got a handshake.

| Guess | Test | Result |
|---|---|---|
| The peer's FIN was late | Read `TCP_INFO` when the handshake starts | Wrong: the state was always `CLOSE_WAIT` |
| The test let the listener accept before the peers had closed | Block the event loop until all have closed | Wrong: 9 of 360 runs still failed |

So the close had reached the kernel, and the event loop had not reported it. `HandshakeQueue` assumed that a poll lies between two
of its timers, which Netty does not promise to a thread that is preempted. It now asks the kernel for the socket's state, which
costs one system call beside a handshake of 0.8 ms.

## `ClusterRecoveryIT`: "node exited"

The logs were gone, so the cause is inferred. Two were possible, and both are fixed.

- `LocalNode` recognizes its process by the arguments in `/proc`. Those are empty while a process is in `exec`, and the launcher
  calls `exec` twice. A polling loop saw that gap in 99 of 100 processes. A replacement node is the likeliest to be hit: its cluster
  already answers, so `LocalCluster.start` polls every 50 ms instead of every second.
- `FreePorts` returned ports that were free at that moment. The test binds them a minute later, and other tests draw from the same
  range. A block is now reserved with a UDP socket until its process exits.

With 16 test JVMs, a node of `CertificatesIT` still failed once to bind. The port's holder is unknown, so both possible causes are fixed.
`FreePorts` probed a block by binding it before it checked the reservation. And a `cluster init` process releases its reservation
before the cluster starts, so the tests and checks that run one now have their own ranges.

## Settings

Maven builds with one thread per two cores, and a module runs one test JVM per two cores, so two cores still run everything in
sequence. With one JVM per four cores, `verify` took 9:56 on 15 shared cores, against 8:48 on 16: most integration tests wait on timers.
The integration tests' processes use the client compiler only.

In a fresh clone on 16 reserved cores of a busy machine, `verify` took 8:50, against a target of 8 minutes. A module waits for the
tests of those that it depends on, so the gate (63 s), the controller (56 s), the simulator (125 s) and the tools (232 s) run in sequence.
