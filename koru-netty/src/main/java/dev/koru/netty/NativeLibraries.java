package dev.koru.netty;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;

/** Chooses where Netty and Zstandard unpack their native libraries. Without a directory, Netty uses the JDK's instead. */
final class NativeLibraries {
    private static final String DIRECTORY_PROPERTY = "io.netty.native.workdir";
    private static final long REQUIRED_BYTES = 16L << 20;

    private NativeLibraries() {}

    /** Must run before the first use of epoll or TLS. */
    static synchronized void selectDirectory(Path dataDirectory) {
        if (System.getProperty(DIRECTORY_PROPERTY) == null) {
            Stream.of(Path.of(System.getProperty("java.io.tmpdir")), dataDirectory, Path.of("/dev/shm"))
                    .filter(NativeLibraries::canHoldExecutables)
                    .findFirst()
                    .ifPresent(directory -> {
                        System.setProperty(DIRECTORY_PROPERTY, directory.toString());
                        System.getProperties().putIfAbsent("ZstdTempFolder", directory.toString());
                    });
        }
    }

    private static boolean canHoldExecutables(Path directory) {
        try {
            Path probe = Files.createTempFile(
                    directory,
                    "koru",
                    ".probe",
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            boolean executable = Files.isExecutable(probe);
            Files.delete(probe);
            return executable && directory.toFile().getUsableSpace() >= REQUIRED_BYTES;
        } catch (IOException unwritable) {
            return false;
        }
    }
}
