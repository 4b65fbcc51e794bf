# Registering a model again with a valid key had no effect

**Found by** a model tester of the API part.

**Symptom.** After its key was revoked, a model could be registered with another one, but never be rolled out.

**Cause.** A repeated registration kept the first manifest.

**Fix.** It replaces a manifest whose signing key is revoked.

**Test.** `ModelControlTest.repeatedRegistrationReplacesOnlyARevokedSignature`.

**Cost.** Needs feature level 3. Below it, such a registration is refused.
