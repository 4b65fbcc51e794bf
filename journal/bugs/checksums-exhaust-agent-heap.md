# The checksums of large models could exhaust the agent's heap

**Found by** a model reviewer, from the code.

**Symptom.** By calculation, each 16 GiB model took 4 to 8 MiB of a 32 MiB heap, and a robot stores up to six.

**Cause.** One checksum covered 16 KiB of any file.

**Fix.** From 256 MiB, the blocks of a file double, up to one chunk. A 16 GiB file needs 256 KiB.

**Test.** `BlockChecksumsTest`.

**Cost.** A server reads up to 256 KiB more on each side of a request for such a file; not timed.
