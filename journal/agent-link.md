# Racing connections, late answers and fewer packets

**Problem.** On 1,000 machines a gateway froze while 3,000 robots reconnected, and the last revert took 12.7 s: a robot tried one
gateway at a time, for up to 9 s. Evidence that was sent to a frozen gateway waited for the 3 s silence timeout. And packets,
not CPU time, limited the largest runs.

## Detecting a frozen gateway

| Option | Result |
|---|---|
| A fixed timeout of 0.7 s | Not built. At 200 ms and 5% loss one exchange in ten is retransmitted, and each false alarm cost a handshake |
| Send every summary on both connections | Not built. It doubles the packets |
| Request an answer to each first incident, with a timeout that follows the slowest recent answer; swap with the standby instead of closing (chosen) | In `GatewayLinkTest`, evidence passes a frozen gateway within 0.5 s, with no handshake. With retransmission delays, 150 robots make fewer than 150 handshakes in 5 minutes |

Overlapping attempts bring 150 robots past two frozen gateways of three within 1.6 s of virtual time. They add little to a
saturated gateway: the first completed handshake closes the other sockets, and the handshake queue skips closed ones.

Discovered addresses can be unreachable, as behind a load balancer. Every second attempt therefore uses a configured one.

## Packets

One real agent of each kind on loopback, with 10 reports a second. Segments in both directions, from `ss`, in three windows of 60 s:

| Agent | Packets a second |
|---|---|
| Every frame is answered | 3.07 to 3.12 |
| Every second frame is answered | 3.00 to 3.10 |
| The same, and the gateway clears `TCP_QUICKACK` after an unanswered frame | 2.55 to 2.63 |

The first guess was that the second row would be 2.5. But an unanswered frame lets the delayed acknowledgement expire, and Linux
then acknowledges the next frame at once, ahead of the answer. The floor for one frame a second over TCP is 2. Answering less often
would approach it, but a frozen gateway would hide a robot's exposure for longer.
