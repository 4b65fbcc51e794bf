# 128 unsettled orders blocked every later one

**Found by** a model tester of the decisions part. A script repeated a rollback without a majority, and a later recall reverted
nothing.

**Cause.** A message had the oldest orders, whatever their model. An agent also keeps only the newest 64.

**Fix.** `OrderSelection` drops repetitions, and fills a robot's 64 places first with one order for each model of its cohort, then
with the newest. Between gateways, half of a full message is the newest orders and half is random.

**Test.** `GatewayOrderTest`.
