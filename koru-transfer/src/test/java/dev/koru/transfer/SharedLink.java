package dev.koru.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;

/** Runs the windows of a site's robots in virtual time, behind one unlimited queue. Their three gateways defer background requests. */
final class SharedLink {
    private static final int GATEWAY_COUNT = 3;
    private static final int MAX_REQUEST_COUNT = 64;
    private static final int HANDSHAKE_BYTES = 2000;

    private record Event(double timeMillis, Runnable task) {}

    private final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingDouble(Event::timeMillis));
    private final List<Download> canaries = new ArrayList<>();
    private final double[] deferUntilMillis = new double[GATEWAY_COUNT];
    private final double bytesPerMilli;
    private final int roundTripMillis;
    private final Random random;
    private double nowMillis;
    private double busyUntilMillis;
    private double maxQueueMillis;
    private long sentBytes;

    SharedLink(double megabitsPerSecond, int roundTripMillis, long seed) {
        bytesPerMilli = megabitsPerSecond * 1000 / Byte.SIZE;
        this.roundTripMillis = roundTripMillis;
        random = new Random(seed);
    }

    /** They learn of the model within a second. */
    void addDownloads(int count, long sizeBytes, boolean background) {
        for (int index = 0; index < count; index++) {
            Download download = new Download(sizeBytes, background);
            int delayMillis = background ? random.nextInt(DownloadWindow.BACKGROUND_START_PERIOD_MILLIS) : 0;
            schedule(random.nextInt(1000) + delayMillis, download::connect);
            schedule(random.nextInt(1000), download::measureLink);
            if (!background) {
                canaries.add(download);
            }
        }
    }

    /** Returns the time until the canaries are complete, as a multiple of the time that their own bytes need. */
    double runCanaries() {
        double startMillis = nowMillis;
        long canaryBytes =
                canaries.stream().mapToLong(canary -> canary.missingBytes).sum();
        while (canaries.stream().anyMatch(canary -> canary.missingBytes > 0)) {
            runNextEvent();
        }
        return (nowMillis - startMillis) * bytesPerMilli / canaryBytes;
    }

    /** Returns the share of the link's capacity that was used. */
    double runFor(long durationMillis) {
        long startBytes = sentBytes;
        for (double endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            runNextEvent();
        }
        return (sentBytes - startBytes) / bytesPerMilli / durationMillis;
    }

    double getMaxQueueMillis() {
        return maxQueueMillis;
    }

    private void runNextEvent() {
        Event event = events.remove();
        nowMillis = event.timeMillis();
        event.task().run();
    }

    private void schedule(double delayMillis, Runnable task) {
        events.add(new Event(nowMillis + delayMillis, task));
    }

    private void enqueueBytes(int sizeBytes) {
        maxQueueMillis = Math.max(maxQueueMillis, getQueueMillis());
        busyUntilMillis = nowMillis + getQueueMillis() + sizeBytes / bytesPerMilli;
    }

    private double getQueueMillis() {
        return Math.max(0, busyUntilMillis - nowMillis);
    }

    private final class Download {
        private final DownloadWindow window = new DownloadWindow();
        private final DelayFilter linkFilter = new DelayFilter();
        private final int gatewayIndex = random.nextInt(GATEWAY_COUNT);
        private final boolean background;
        private long unrequestedBytes;
        private long missingBytes;
        private long linkQueueMillis;
        private int requestCount;
        private double retryMillis;

        Download(long sizeBytes, boolean background) {
            this.background = background;
            unrequestedBytes = sizeBytes;
            missingBytes = sizeBytes;
        }

        void connect() {
            if (background) {
                window.startInBackground();
            }
            enqueueBytes(HANDSHAKE_BYTES);
            schedule(getQueueMillis() + 2 * roundTripMillis, this::sendRequests);
        }

        void measureLink() {
            linkQueueMillis = linkFilter.filterSample((long) getQueueMillis());
            schedule(1000, this::measureLink);
        }

        void sendRequests() {
            while (unrequestedBytes > 0
                    && !window.isFull()
                    && requestCount < MAX_REQUEST_COUNT
                    && nowMillis >= retryMillis) {
                if (!window.tryStartRequest((long) nowMillis, linkQueueMillis, background)) {
                    pauseUntil((double) window.getSendTimeMillis());
                    return;
                }
                int sizeBytes = (int) Math.min(unrequestedBytes, window.getChunkBytes());
                unrequestedBytes -= sizeBytes;
                requestCount++;
                window.addRequest(sizeBytes);
                double sendMillis = nowMillis;
                schedule(roundTripMillis / 2.0, () -> serveRequest(sizeBytes, sendMillis));
            }
        }

        private void pauseUntil(double timeMillis) {
            retryMillis = timeMillis;
            events.add(new Event(timeMillis, this::sendRequests));
        }

        private void serveRequest(int sizeBytes, double sendMillis) {
            if (background && nowMillis < deferUntilMillis[gatewayIndex]) {
                unrequestedBytes += sizeBytes;
                pauseUntil(nowMillis + 2000 + random.nextInt(2000));
                finishRequest(sizeBytes);
                return;
            }
            if (!background) {
                deferUntilMillis[gatewayIndex] = nowMillis + 1500;
            }
            enqueueBytes(sizeBytes);
            schedule(getQueueMillis() + roundTripMillis / 2.0, () -> {
                missingBytes -= sizeBytes;
                sentBytes += sizeBytes;
                window.recordLatency(sizeBytes, (long) (nowMillis - sendMillis), linkQueueMillis, background);
                finishRequest(sizeBytes);
            });
        }

        private void finishRequest(int sizeBytes) {
            requestCount--;
            window.removeRequest(sizeBytes, (long) nowMillis);
            sendRequests();
        }
    }
}
