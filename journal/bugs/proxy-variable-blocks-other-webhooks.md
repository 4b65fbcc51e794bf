# An invalid proxy variable and a Slack webhook blocked the later webhooks

**Found by** a model tester of the api part, from the code.

**How it showed.** With `all_proxy=socks5://...`, a Slack delivery threw instead of failing. That ended each poll, so later webhooks that needed no proxy got nothing, and the failure counter stayed at 0.

**Cause.** Only the JSON format started its requests inside a future.

**Fix.** Both formats do.

**Test.** `WebhookDispatcherTest.invalidProxyVariableFailsOnlyTheDelivery`.
