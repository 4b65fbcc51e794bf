package dev.koru.agent.model;

import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Shows that a verified model is unchanged, in a time that does not depend on its size. A fingerprint is the sum of the
 * inode numbers, sizes and change times in nanoseconds of a model's files and directories, which {@code
 * hook-watchdog.sh} computes too. Thread-safe.
 */
public final class ModelFingerprints {
    private final Path root;
    private final Executor worker;
    private final EventLoop eventLoop;
    private final Map<String, Long> fingerprintsByDigest = new ConcurrentHashMap<>();

    /** {@code worker} must not also read the content of models. */
    public ModelFingerprints(Path root, Executor worker, EventLoop eventLoop) {
        this.root = root;
        this.worker = worker;
        this.eventLoop = eventLoop;
    }

    /** Returns the result of {@code verification}, and records the fingerprint of an intact model. It blocks. */
    public boolean verifyModel(String digest, BlockingCall<Boolean> verification) throws IOException {
        Optional<Long> fingerprint = computeFingerprint(digest);
        boolean intact = false;
        try {
            intact = verification.call();
            return intact;
        } finally {
            saveFingerprint(digest, intact ? fingerprint : Optional.empty());
        }
    }

    /** Returns the fingerprint that the model had when it was last found intact. */
    public Optional<Long> findFingerprint(String digest) {
        return Optional.ofNullable(fingerprintsByDigest.get(digest));
    }

    /** Passes whether the model is verified and unchanged since to {@code onResult}, in a later task of the event loop. */
    public void checkUnchanged(String digest, Consumer<Boolean> onResult) {
        worker.execute(() -> {
            Optional<Long> expected = findFingerprint(digest);
            boolean unchanged = expected.isPresent() && expected.equals(computeFingerprint(digest));
            eventLoop.execute(() -> onResult.accept(unchanged));
        });
    }

    /** Records the fingerprint of a model that has just been downloaded or verified. */
    void recordIntactModel(String digest) {
        worker.execute(() -> saveFingerprint(digest, computeFingerprint(digest)));
    }

    void retainModels(Collection<String> digests) {
        fingerprintsByDigest.keySet().retainAll(digests);
    }

    private void saveFingerprint(String digest, Optional<Long> fingerprint) {
        fingerprintsByDigest.compute(digest, (key, previous) -> fingerprint.orElse(null));
    }

    private Optional<Long> computeFingerprint(String digest) {
        try (Stream<Path> paths = Files.walk(root.resolve(digest))) {
            long sum = 0;
            for (Path path : paths.toList()) {
                for (Object value :
                        Files.readAttributes(path, "unix:ino,size,ctime").values()) {
                    sum += value instanceof FileTime time ? time.to(TimeUnit.NANOSECONDS) : (Long) value;
                }
            }
            return Optional.of(sum);
        } catch (IOException | UncheckedIOException missingOrUnreadable) {
            return Optional.empty();
        }
    }
}
