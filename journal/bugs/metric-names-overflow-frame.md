# Alternating metric names cut a robot off after an outage

**Found by** model testers of the reports and the robot part. After 20 s without a link, every connection was closed at its first
frame.

**Cause.** A block's cost omits its names, so one frame held about 50 name lists and exceeded 64 KiB. Four held orders could do
the same.

**Fix.** `ReportSpool` ends a frame at 24 KiB of encoded blocks, and `GatewaySession` adds only the orders that fit. The cost is
unchanged, because gateways charge earlier agents' credit with it.

**Test.** `ReportCollectorTest`, `GatewaySessionTest`.
