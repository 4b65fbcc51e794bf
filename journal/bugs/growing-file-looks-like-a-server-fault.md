# A file that was still being written looked like a server fault

**Found by** a model tester of the public interfaces. `model register` retried, and exited with 7 and "too many bytes written".

**Cause.** The size was read once, and the file twice. The transport took the mismatch for a network failure. A directory that gained a file
meanwhile was registered without it.

**Fix.** The CLI reads exactly the listed bytes, and lists the sources again after hashing and before the commit. Any other size, modification time,
inode or set of names is refused with exit code 2. If the server rejects a file's digest, the CLI hashes that file again to tell whose fault it is.

**Test.** `ReleaseCommandsIT.releaseThatIsStillBeingWrittenIsRefused`.
