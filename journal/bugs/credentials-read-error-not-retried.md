# One read error kept an agent from adopting a new enrollment

**Found by** a model reviewer, from the code.

**Symptom.** The agent kept its former credentials until the directory changed again.

**Cause.** It recorded the directory's time before the read.

**Fix.** It records the time after a successful read.

**Test.** `CertificateRenewerTest.readsTheCredentialsAgainAfterAReadError`.
