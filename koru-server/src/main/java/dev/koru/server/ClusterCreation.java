package dev.koru.server;

import dev.koru.api.Validation;
import dev.koru.api.json.Yaml;
import dev.koru.runtime.LocalDisk;
import dev.koru.security.CertificateIssuer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * A cluster directory that is being created. Its marker file becomes {@code cluster.yaml} in the last step, so a directory
 * with the marker has never been usable, and the next creation starts over.
 */
public final class ClusterCreation implements Closeable {
    private static final String MARKER_NAME = ClusterDirectory.DESCRIPTION_FILE_NAME + ".incomplete";
    private static final List<String> SUBDIRECTORY_NAMES = List.of("authority", "operator", "nodes");

    private final ClusterDirectory directory;
    private final LocalDisk disk;
    private final FileChannel marker;

    /** Refuses a {@code root} with any content, unless an interrupted creation has left it. */
    public ClusterCreation(Path root) throws IOException {
        directory = new ClusterDirectory(root);
        disk = LocalDisk.open(root);
        Validation.require(
                disk.listNames().isEmpty() || (disk.exists(MARKER_NAME) && !directory.exists()),
                root + " is not empty; a cluster is formatted only once");
        marker = FileChannel.open(root.resolve(MARKER_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** Deletes what an interrupted creation wrote, and saves the keys of {@code issuer} and the admin token. */
    public ClusterDirectory writeKeys(CertificateIssuer issuer, String adminToken) throws IOException {
        Validation.require(
                marker.tryLock() != null && !directory.exists(), "another process creates " + directory.root());
        disk.sync();
        for (String name : SUBDIRECTORY_NAMES) {
            disk.delete(name);
        }
        issuer.save(directory.root());
        directory.writeAdminToken(adminToken);
        return directory;
    }

    /** Makes the directory usable. */
    public void commitDescription(ClusterDirectory.Description description) throws IOException {
        ClusterDirectory.createProfile(description).write(directory.root());
        ByteBuffer content = ByteBuffer.wrap(Yaml.MAPPER.writeValueAsBytes(description));
        marker.truncate(0);
        while (content.hasRemaining()) {
            marker.write(content);
        }
        marker.force(false);
        disk.rename(MARKER_NAME, ClusterDirectory.DESCRIPTION_FILE_NAME);
        disk.sync();
    }

    @Override
    public void close() throws IOException {
        marker.close();
    }
}
