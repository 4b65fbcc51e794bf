# Sign-in and ownership

## Problem

In a model's trial as a fleet owner, one team's CI token paused another team's rollout, and a third team's token approved it, which satisfied the two-party rule.
A safety officer needed an operator's rights, and the dashboard took only pasted tokens. The constraint: a rollback must need neither a provider nor a majority.

## Choices

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where components are checked | `ComponentScope` in `Policies.checkCommand`, which reverts without a majority pass too. A command that it does not list is refused | In the routes: each would need a lookup, and a new one would be open by default. `ComponentStates.selectByCommand` falls back to `main`, which would give that team every fleet-wide command |
| The credential after a sign-in | The provider's ID token, verified by each controller | A Koru session in the log: nobody could sign in without a majority, and each CI job would use one of 10,000 token names |
| A JWT's permissions in the controller | `Command.external_token`. An actor without a token record used to mean the gate, which has no limits, so an actor with `:` and without that field is refused | The grant in `Origin`: every audit record and decision would store it |
| Several matching rules | Only the grants whose role admits the endpoint are combined | The strongest role with the union of the components: an approver of all and operator of one would operate all |
| Signing keys | Nimbus verifies. `ProviderKeys` fetches in advance on its own thread, and at most 6 requests wait for an unknown key | A fetch on the request's thread: a hung provider could occupy all 24 threads of rollbacks |
| The dashboard's code exchange | In the browser, as a public client | On a controller: it would hold a secret, and its threads would wait for the provider |
| `koru login` | The device flow, which works over SSH | A loopback redirect |

## Wrong assumptions

- Nimbus's check of required claims tests only for the key, so `"exp": null` would never expire. `JwtVerifier` checks the value.
- `HttpURLConnection` discards the body of a 401, so the CLI printed the general message for every refused JWT. The browser test did not show it; a trial with the CLI did. The cause is now in a header too.
- `WebhookDispatcherTest` failed after any test that had used `StubNode` in the same JVM, because the JDK reads `jdk.http.auth.tunneling.disabledSchemes` once. `StubNode` now initializes the proxy selector first, as a server does.

## Measurements

Three nodes, the client and `oidc-provider` shared 3 cores of a busy machine. Each cell is 200 sequential rollback requests to the leader, which name an unknown cohort, so they are authenticated
and judged but not saved. While the provider hung, 30 more clients sent rollbacks with an unknown key id, with pauses of a second. Times are the median (99th percentile) in ms, of three alternating rounds.

| | Provider up | Provider hung |
|---|---|---|
| API token | 9.7 (32), 8.8 (23), 7.9 (19) | 9.1 (25), 9.9 (30), 7.6 (30) |
| JWT with a cached key | 10.5 (22), 8.2 (21), 9.0 (22) | 9.7 (31), 9.4 (25), 8.9 (24) |

The requests with the unknown key ended within 3.2 s. With the provider hung and two nodes killed, the third refused another team's JWT and issued the owner's order, which was saved
under the owner's name after the restart. No robot was connected. `sign-in.test.js` takes 52 to 55 s on those cores.

With three nodes of `9eedafde`, and with two upgraded ones beside one, scoped tokens, approvers and providers were refused. After the upgrade, `9eedafde` refused to start on the data.
Its CLI works with a scoped token, but its `token list` cannot parse the role `approver`. No automated test repeats this.

## Open

- Only `oidc-provider` 8 was tried: no Okta, Entra ID, Keycloak or GitHub. A provider whose device flow or token endpoint needs a client secret cannot sign people in.
- Keys are cached in memory, so a controller that restarts during the provider's outage accepts only API tokens.
- A restore brings back a deleted provider or rule, whereas a token's revocation survives it.
- Rules have no cohort selectors or wildcards, and a stage cannot require an approver of a certain group. Any operator of the component may still approve.
- Signing keys are not limited to components. A token is needed as well, and that is.
- A duplicated browser tab copies the refresh token, and a provider that rotates them then ends both sessions.
