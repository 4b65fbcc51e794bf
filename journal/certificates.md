# Certificates that standard clients accept

Python 3.13 and `openssl verify -x509_strict` rejected the first release's certificates, which had no key identifiers or key
usages. Adding those was easy. Apple's limit of 825 days was not, because somebody must then renew.

| Option | Cost |
|---|---|
| An operator reissues every two years | A forgotten renewal takes away the dashboard, Prometheus and robot renewals at once |
| Controllers hold the node CA's key | Any controller could mint node identities, and gateways would need a renewal protocol |
| Each node holds an intermediate CA with name constraints | One more key per node. Chosen |

Two details of name constraints were not obvious. A type of name without a permitted subtree is unconstrained, so a node with
only an IP address could have certified any DNS name; each type now has a subtree that matches nothing. And verifiers treat a
common name like `node-1` as a host name, so the server certificate's is `Koru API`.

Short-lived certificates would have made a wrong clock block rollbacks. Koru's own clients therefore ignore dates under the
cluster's root, as the nodes always did.

## Company certificates

The company's certificate often covers the node's own host name, so the server name cannot tell browsers from agents. TLS 1.3's
`certificate_authorities` extension could, but the JDK sends it only under a process-wide property. Instead, a client whose
verification fails connects once more with a server name that no company certificate covers. Agents of the first release do not,
so they can renew only through a name that the company's certificate does not cover.

## Robots

Refusing to renew an expired certificate protected little: the result is useless without the private key, and theft is handled by
revocation. It stranded every robot after a year in storage. Renewal now checks the enrolled key instead, which costs 8 bytes of
replicated state per robot.
