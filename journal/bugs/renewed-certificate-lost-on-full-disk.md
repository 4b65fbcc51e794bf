# On a full disk the agent returned to its expired certificate

**Found by** a model tester of the robot part. The robot could not reconnect until the next renewal.

**Cause.** The failed write changed the directory's time, which looked like a new enrollment.

**Fix.** Credentials are adopted only if the files differ from what they last held. A failed write deletes its temporary file.

**Test.** `CertificateRenewerTest`.
