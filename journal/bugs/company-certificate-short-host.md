# The `koru` command failed with the company's CA if a host name had no dot

**Found by** a model tester of the manual part.

**How it showed.** Exit code 6, "PKIX path building failed", where curl connected.

**Cause.** The JDK sends no server name for such a host, so the node presented the cluster's certificate.

**Fix.** The client sets the server name for every host that is not an IP address.

**Test.** `CertificatesIT.presentsTheCompanyCertificateForAHostNameWithoutADot`.
