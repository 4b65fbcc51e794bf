package dev.koru.agent.local;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds and connects the control socket, also in a directory that is deep or read-only. */
public final class SocketFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SocketFiles.class);
    private static final int MAX_PATH_BYTES = 106;
    private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");

    private interface SocketCall<T> {
        T call(UnixDomainSocketAddress address) throws IOException;
    }

    private SocketFiles() {}

    static ServerSocketChannel bindSocket(Path path) throws IOException {
        ServerSocketChannel server;
        try {
            server = replaceSocket(path);
        } catch (IOException e) {
            if (!Files.isSymbolicLink(getFallbackLink(path))) {
                throw new IOException("cannot create " + path + ": " + e.getMessage(), e);
            }
            LOG.warn("Cannot create {}, so clients must use {}: {}", path, getFallbackLink(path), e.getMessage());
            return replaceSocket(Files.readSymbolicLink(getFallbackLink(path)));
        }
        prepareFallbackLink(path);
        return server;
    }

    static SocketChannel connectSocket(Path path) throws IOException {
        try {
            return callWithAddress(path, SocketChannel::open);
        } catch (IOException e) {
            if (!Files.exists(getFallbackLink(path))) {
                throw e;
            }
            return callWithAddress(getFallbackLink(path), SocketChannel::open);
        }
    }

    /** Points a link beside {@code path} to a random name in memory, where an agent can listen once the disk is read-only. */
    public static void prepareFallbackLink(Path path) {
        String runtimeDirectory = Objects.requireNonNullElse(System.getenv("RUNTIME_DIRECTORY"), "/dev/shm");
        try {
            Files.deleteIfExists(getFallbackLink(path));
            Files.createSymbolicLink(
                    getFallbackLink(path), Path.of(runtimeDirectory, "koru-" + UUID.randomUUID() + ".sock"));
        } catch (IOException e) {
            LOG.warn("Cannot create {}: {}", getFallbackLink(path), e.toString());
        }
    }

    private static Path getFallbackLink(Path path) {
        return path.resolveSibling(path.getFileName() + ".fallback");
    }

    private static ServerSocketChannel replaceSocket(Path path) throws IOException {
        Files.deleteIfExists(path);
        ServerSocketChannel server = callWithAddress(path, ServerSocketChannel.open(StandardProtocolFamily.UNIX)::bind);
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-rw----"));
        return server;
    }

    /** The kernel limits the length of an address, so a longer path is reached through a descriptor of its directory. */
    private static <T> T callWithAddress(Path path, SocketCall<T> call) throws IOException {
        if (path.toString().getBytes(StandardCharsets.UTF_8).length <= MAX_PATH_BYTES) {
            return call.call(UnixDomainSocketAddress.of(path));
        }
        Path directory = path.resolveSibling(".").toRealPath();
        FileChannel openDirectory = FileChannel.open(directory);
        try (openDirectory;
                Stream<Path> descriptors = Files.list(DESCRIPTOR_DIRECTORY)) {
            Path shortPath = descriptors
                    .filter(descriptor -> isLinkTo(descriptor, directory))
                    .findFirst()
                    .orElse(directory);
            return call.call(UnixDomainSocketAddress.of(shortPath.resolve(path.getFileName())));
        }
    }

    private static boolean isLinkTo(Path descriptor, Path target) {
        try {
            return Files.readSymbolicLink(descriptor).equals(target);
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }
}
