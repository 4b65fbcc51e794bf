# An unreadable model file was never restored

**Found by** a model tester of the robot part. With a bad sector in its known-good file, the robot stayed out of service.

**Cause.** A read error escaped the verification, so neither the restore nor the download started.

**Fix.** An unreadable file or release counts as not intact, and a server's failed read starts its repair. The file stays until
its replacement is renamed over it, because the error may be transient and the file the only copy.

**Test.** `ModelTransferTest`.
