# Behind a load balancer, a frozen node delayed a request by minutes

**Found by** a model reviewer, from the code.

**How it showed.** An upload waited 2 minutes, and an import, plan or export 11 minutes, for a node that had stopped.

**Cause.** The client probed `/healthz` on other connections, which the balancer gave to healthy nodes.

**Fix.** The probe asks whether the request is running, by its idempotency key. A node that does not have it asks the leader, which serves every such request. Interim responses on the request's own connection were not tried: a balancer may drop them.

**Test.** `FrozenServerTest`, for every kind of slow request, and for a live request whose probes reach another node.

**Cost.** A new endpoint without a token, `GET /v1/request-state`. Behind a balancer, a request that a former leader still serves, or that the balancer queues for 10 s, is sent again.

**Limit.** Any node serves the two repair requests, without a leader, so their probes are unchanged.
