package dev.koru.agent.model;

import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Disk;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that a verified model is unchanged, in a time that does not depend on its size, also after a restart. A fingerprint
 * is the sum of the inode numbers, sizes and change times in nanoseconds of a model's files and directories, which {@code
 * hook-watchdog.sh} computes too. A new or removed hard link alters a change time, so modification times stand in while the
 * agent changes links. Thread-safe.
 */
public final class ModelFingerprints {
    private static final Logger LOG = LoggerFactory.getLogger(ModelFingerprints.class);
    private static final String FILE_NAME = "model-fingerprints";
    private static final Pattern LINE = Pattern.compile("([0-9a-f]{64}) (-?[0-9]+) (-?[0-9]+) ([0-9]+) (true|false)\n");

    /** A smaller model is read whenever it is checked. */
    private static final long MIN_LARGE_BYTES = 32L << 20;

    /** The content of a large model whose fingerprint is unchanged is read at most this often. */
    private static final long MIN_READ_INTERVAL_MILLIS = 600_000;

    /** With {@code relinking}, {@code changeSum} may be outdated. */
    private record Fingerprint(long changeSum, long modificationSum, long sizeBytes, boolean relinking) {
        boolean matches(Fingerprint current) {
            return relinking ? modificationSum == current.modificationSum : changeSum == current.changeSum;
        }

        Fingerprint withRelinking() {
            return new Fingerprint(changeSum, modificationSum, sizeBytes, true);
        }
    }

    private final Path root;
    private final Disk dataDisk;
    private final Executor worker;
    private final EventLoop eventLoop;
    private final Map<String, Fingerprint> fingerprintsByDigest = new ConcurrentHashMap<>();
    private final Map<String, Long> readTimesMillis = new ConcurrentHashMap<>();

    private final Map<String, Integer> silentDamageCounts = new ConcurrentHashMap<>();

    /** Odd while links change. */
    private final AtomicLong linkVersion = new AtomicLong();

    /** Confined to {@link #changeLinks}. */
    private final Set<String> replacedDigests = new HashSet<>();

    private Map<String, Fingerprint> savedFingerprints;

    /** Reads the saved fingerprints from {@code dataDisk}. {@code worker} must not also read the content of models. */
    public ModelFingerprints(Path root, Disk dataDisk, Executor worker, EventLoop eventLoop) {
        this.root = root;
        this.dataDisk = dataDisk;
        this.worker = worker;
        this.eventLoop = eventLoop;
        loadFingerprints();
        savedFingerprints = Map.copyOf(fingerprintsByDigest);
    }

    /** Returns the result of {@code verification}, and records the fingerprint of an intact model. It blocks. */
    public boolean verifyModel(String digest, BlockingCall<Boolean> verification) throws IOException {
        long initialLinkVersion = linkVersion.get();
        Optional<Fingerprint> current = computeFingerprint(digest);
        boolean unchanged = matches(fingerprintsByDigest.get(digest), current);
        if (unchanged && isLarge(digest) && wasReadRecently(digest)) {
            return true;
        }
        boolean intact = false;
        try {
            intact = verification.call();
            return intact;
        } finally {
            if (intact && current.isPresent()) {
                boolean relinking = initialLinkVersion % 2 == 1 || linkVersion.get() != initialLinkVersion;
                recordFingerprint(digest, relinking ? current.get().withRelinking() : current.get());
            } else {
                fingerprintsByDigest.remove(digest);
            }
            if (!intact && unchanged) {
                silentDamageCounts.merge(digest, 1, Integer::sum);
                // No fingerprint shows this damage, and other releases can share the file.
                fingerprintsByDigest.keySet().removeIf(other -> Files.isDirectory(root.resolve(other)));
            }
            saveFingerprints();
        }
    }

    /** Returns the fingerprint that the model had when it was last found intact. */
    public Optional<Long> findFingerprint(String digest) {
        return Optional.ofNullable(fingerprintsByDigest.get(digest)).map(Fingerprint::changeSum);
    }

    /** Returns whether the model is verified, and so large that reading it would delay its use. */
    public boolean isLarge(String digest) {
        Fingerprint fingerprint = fingerprintsByDigest.get(digest);
        return fingerprint != null && fingerprint.sizeBytes() >= MIN_LARGE_BYTES;
    }

    /** Returns how often the model was found damaged although its fingerprint was unchanged. */
    public int countSilentDamage(String digest) {
        return silentDamageCounts.getOrDefault(digest, 0);
    }

    /** Passes whether the model is verified and unchanged since to {@code onResult}, in a later task of the event loop. */
    public void checkUnchanged(String digest, Consumer<Boolean> onResult) {
        worker.execute(() -> {
            // Links can begin or finish changing during the computation.
            Fingerprint earlier = fingerprintsByDigest.get(digest);
            Optional<Fingerprint> current = earlier == null ? Optional.empty() : computeFingerprint(digest);
            Fingerprint later = fingerprintsByDigest.get(digest);
            boolean unchanged = later != null && (matches(earlier, current) || matches(later, current));
            eventLoop.execute(() -> onResult.accept(unchanged));
        });
    }

    /** Records the fingerprint of a model whose files have just been verified. It blocks. */
    void recordIntactModel(String digest) {
        computeFingerprint(digest).ifPresent(fingerprint -> recordFingerprint(digest, fingerprint));
        saveFingerprints();
    }

    /**
     * Runs {@code change}, which adds or removes hard links to the files of models or replaces them with verified ones, and
     * renews the fingerprints. It blocks, and one thread calls it at a time.
     */
    <T> T changeLinks(BlockingCall<T> change) throws IOException {
        Map<String, Fingerprint> unchangedModels = new HashMap<>();
        Map.copyOf(fingerprintsByDigest).forEach((digest, fingerprint) -> {
            if (matches(fingerprint, computeFingerprint(digest))
                    && fingerprintsByDigest.replace(digest, fingerprint, fingerprint.withRelinking())) {
                unchangedModels.put(digest, fingerprint.withRelinking());
            }
        });
        linkVersion.incrementAndGet();
        saveFingerprints();
        try {
            return change.call();
        } finally {
            unchangedModels.forEach((digest, previous) -> computeFingerprint(digest)
                    .filter(current -> previous.matches(current) || replacedDigests.contains(digest))
                    .ifPresent(current -> fingerprintsByDigest.replace(digest, previous, current)));
            replacedDigests.clear();
            linkVersion.incrementAndGet();
            saveFingerprints();
        }
    }

    /** Records, within {@link #changeLinks}, that a file of a model was replaced with a verified one. */
    void recordReplacement(String digest) {
        replacedDigests.add(digest);
    }

    void retainModels(Collection<String> digests) {
        fingerprintsByDigest.keySet().retainAll(digests);
        readTimesMillis.keySet().retainAll(digests);
    }

    private static boolean matches(@Nullable Fingerprint expected, Optional<Fingerprint> current) {
        return expected != null && current.filter(expected::matches).isPresent();
    }

    private boolean wasReadRecently(String digest) {
        return readTimesMillis.getOrDefault(digest, Long.MIN_VALUE)
                > eventLoop.getTimeMillis() - MIN_READ_INTERVAL_MILLIS;
    }

    private void recordFingerprint(String digest, Fingerprint fingerprint) {
        fingerprintsByDigest.put(digest, fingerprint);
        readTimesMillis.put(digest, eventLoop.getTimeMillis());
    }

    private Optional<Fingerprint> computeFingerprint(String digest) {
        try (Stream<Path> paths = Files.walk(root.resolve(digest))) {
            long changeSum = 0;
            long modificationSum = 0;
            long totalBytes = 0;
            for (Iterator<Path> iterator = paths.iterator(); iterator.hasNext(); ) {
                Map<String, Object> values =
                        Files.readAttributes(iterator.next(), "unix:ino,size,ctime,lastModifiedTime");
                long sizeBytes = toNumber(values.get("size"));
                long identity = toNumber(values.get("ino")) + sizeBytes;
                changeSum += identity + toNumber(values.get("ctime"));
                modificationSum += identity + toNumber(values.get("lastModifiedTime"));
                totalBytes += sizeBytes;
            }
            return Optional.of(new Fingerprint(changeSum, modificationSum, totalBytes, false));
        } catch (IOException | UncheckedIOException missingOrUnreadable) {
            return Optional.empty();
        }
    }

    private static long toNumber(@Nullable Object attribute) {
        return attribute instanceof FileTime time
                ? time.to(TimeUnit.NANOSECONDS)
                : (Long) Objects.requireNonNull(attribute);
    }

    /** A damaged line matches no model, which is then read. */
    private void loadFingerprints() {
        try {
            LINE.matcher(new String(dataDisk.readFile(FILE_NAME).orElse(new byte[0]), StandardCharsets.US_ASCII))
                    .results()
                    .forEach(line -> fingerprintsByDigest.put(
                            line.group(1),
                            new Fingerprint(
                                    Long.parseLong(line.group(2)),
                                    Long.parseLong(line.group(3)),
                                    Long.parseLong(line.group(4)),
                                    Boolean.parseBoolean(line.group(5)))));
        } catch (IOException | NumberFormatException e) {
            LOG.warn("Cannot read the fingerprints of the models: {}", e.toString());
        }
    }

    private synchronized void saveFingerprints() {
        Map<String, Fingerprint> largeModels = new HashMap<>(fingerprintsByDigest);
        largeModels.values().removeIf(fingerprint -> fingerprint.sizeBytes() < MIN_LARGE_BYTES);
        if (largeModels.equals(savedFingerprints)) {
            return;
        }
        String content = largeModels.entrySet().stream()
                .map(model -> model.getKey() + " " + model.getValue().changeSum() + " "
                        + model.getValue().modificationSum() + " "
                        + model.getValue().sizeBytes() + " "
                        + model.getValue().relinking() + "\n")
                .collect(Collectors.joining());
        try {
            dataDisk.replaceFile(FILE_NAME, content.getBytes(StandardCharsets.US_ASCII));
            savedFingerprints = largeModels;
        } catch (IOException e) {
            LOG.warn("Cannot save the fingerprints of the models: {}", e.toString());
        }
    }
}
