package dev.koru.testkit;

import dev.koru.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** An in-memory file system with the faults of a real disk. */
public final class SimulatedDisk {
    private final RandomGenerator random;
    private SimulatedDirectory root = new SimulatedDirectory(this);
    private double errorProbability;
    private long capacityBytes = 1L << 40;
    private long operationsUntilPowerLoss = Long.MAX_VALUE;

    /** A copy of the content of a disk. */
    public static final class Image {
        private final SimulatedDirectory root;

        private Image(SimulatedDirectory root) {
            this.root = root;
        }
    }

    public SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    public Disk getRoot() {
        return root;
    }

    /** Keeps, tears or drops each unsynced write at random, and keeps a prefix of each directory's unsynced changes. */
    public void losePower() {
        operationsUntilPowerLoss = Long.MAX_VALUE;
        root.losePower(random);
    }

    /**
     * Cuts the power in the middle of a task. After {@code operationCount} more writes or syncs, every later one throws
     * {@link IOException} until {@link #losePower}, which the machine calls at the end of the task.
     */
    public void losePowerAfter(int operationCount) {
        operationsUntilPowerLoss = operationCount;
    }

    /** Makes each call, whether it reads or writes, fail with this probability and without any effect. */
    public void setErrorProbability(double probability) {
        errorProbability = probability;
    }

    public void wipe() {
        root = new SimulatedDirectory(this);
    }

    public Image captureImage() {
        return new Image(root.copyTo(this));
    }

    public void restoreImage(Image image) {
        root = image.root.copyTo(this);
    }

    /** Flips one bit in a random non-empty file whose relative path matches {@code pathFilter}, if there is one. */
    public void corruptFile(Predicate<String> pathFilter) {
        List<SimulatedFile> files = new ArrayList<>();
        root.forEachFile("", (path, file) -> {
            if (file.getUsedBytes() > 0 && pathFilter.test(path)) {
                files.add(file);
            }
        });
        if (!files.isEmpty()) {
            files.get(random.nextInt(files.size())).flipBit(random);
        }
    }

    /** Makes every read and write of the existing files that match {@code pathFilter} fail, as on a bad sector. */
    public void breakFiles(Predicate<String> pathFilter) {
        root.forEachFile("", (path, file) -> file.setBroken(pathFilter.test(path)));
    }

    /** Sets the capacity so that {@code freeBytes} remain. A write that grows a file beyond it fails. */
    public void setFreeBytes(long freeBytes) {
        capacityBytes = root.getUsedBytes() + freeBytes;
    }

    public long getUsedBytes() {
        return root.getUsedBytes();
    }

    long getFreeBytes() {
        return Math.max(0, capacityBytes - root.getUsedBytes());
    }

    boolean isPowerLost() {
        return operationsUntilPowerLoss < 0;
    }

    void injectError() throws IOException {
        if (errorProbability > 0 && random.nextDouble() < errorProbability) {
            throw new IOException("simulated input/output error");
        }
    }

    void beginOperation() throws IOException {
        injectError();
        if (--operationsUntilPowerLoss < 0) {
            throw new IOException("simulated power loss");
        }
    }
}
