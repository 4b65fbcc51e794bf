# With an idempotency key, any existing secret file was used

**Found by** a model reviewer, from the code.

**How it showed.** `webhook create --idempotency-key K --secret-file admin.token` made that token the webhook's secret. `token create` likewise made a token of a secret that a webhook's receiver knows, with an expiry counted from that file's age.

**Cause.** A repetition was recognized by the option and the file's existence alone.

**Fix.** The last 8 characters of a generated secret are a checksum of the rest and the request's key. A file that does not match is refused. `signing-key create` still takes any private key, as `--public-key` takes its public half.

**Test.** `AccessCommandsIT.secretFileOfAnotherRequestIsRefused`.

**Cost.** These secrets have 210 random bits instead of 256. A repetition needs a file from this release.
