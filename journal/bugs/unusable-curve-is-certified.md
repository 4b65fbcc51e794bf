# Keys on unusable curves were certified

**Found by** a model tester of the api part.

**How it showed.** Enrollment and `signing-key create` accepted secp224r1, secp256k1 and brainpool keys.

**Cause.** The JDK parses these keys, although it cannot verify their signatures.

**Fix.** A new public key must be on P-256, P-384 or P-521. Stored keys are read as before.

**Test.** `AccessCommandsIT.keyOnAnUnsupportedCurveIsRefused`.
