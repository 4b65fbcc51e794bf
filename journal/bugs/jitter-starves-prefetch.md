# Jitter starved background downloads

**Found by** `ModelDeliveryTest`, after an unrelated change shifted its schedule. One robot's prefetch fell to about 1 kB/s on an idle link.

**Cause.** The download window took every round trip that was 40 ms above the shortest for a queue. That robot's jitter was up to 90 ms, as Wi-Fi's can be.
One sample of the report link also counted for every chunk until the next, which shrank the window 500-fold within a second.

**Fix.** Both delays pass through `DelayFilter`: the least of six samples, or the latest less 100 ms if that is more. A plain minimum would let a sudden long queue grow for six samples.

**Test.** `DownloadWindowTest`.
