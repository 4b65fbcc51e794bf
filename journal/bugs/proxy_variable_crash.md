# An unusable proxy variable made the agent exit

**Found by** a model tester of the public part. With `ALL_PROXY=socks5://...`, the robot got no model.

**Cause.** `AddressBook` did not catch the parser's exception, and the parser refused underscores and `@` in a password.

**Fix.** The parser accepts both. With a variable that names no HTTP proxy, the agent warns and connects directly, as the first
release did, so that it still gets rollbacks.

**Test.** `AgentProcessTest`, `ProxySettingsTest`.
