package dev.koru.agent.daemon;

import dev.koru.api.json.Yaml;
import dev.koru.runtime.LocalDisk;
import dev.koru.security.Credentials;
import dev.koru.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The configuration and the credentials, without which a robot gets neither its model nor a rollback. Each has a backup from
 * the last start, which replaces a file that the disk cannot read. A file that is absent or invalid is an error instead.
 * Methods block.
 */
record StartupFiles(AgentDirectory directory) {
    private static final Logger LOG = LoggerFactory.getLogger(StartupFiles.class);

    private interface Loader<T> {
        T loadFrom(Path path) throws IOException;
    }

    DaemonConfig readConfig() throws IOException {
        if (Files.notExists(directory.getConfigFile())) {
            return directory.readConfig();
        }
        Path readableFile = loadOrUseBackup(directory.getConfigFile(), getConfigBackup(), file -> {
            Files.readAllBytes(file);
            return file;
        });
        return Yaml.read(readableFile, DaemonConfig.class);
    }

    Credentials loadCredentials() throws IOException {
        return loadOrUseBackup(
                directory.getCredentialsDirectory(), directory.getCredentialsBackup(), Credentials::load);
    }

    /** Call it once {@link #readConfig} has accepted the file. */
    void backUpConfig() {
        try {
            String content = Files.readString(directory.getConfigFile());
            if (!hasContent(getConfigBackup(), Files::readString, content)) {
                SecretFiles.write(getConfigBackup(), content);
            }
        } catch (IOException e) {
            LOG.warn("Cannot back up {}: {}", directory.getConfigFile(), e.toString());
        }
    }

    void backUpCredentials(Credentials credentials) {
        try {
            if (!hasContent(directory.getCredentialsBackup(), Credentials::load, credentials)) {
                credentials.save(directory.getCredentialsBackup());
            }
        } catch (IOException e) {
            LOG.warn("Cannot back up the credentials: {}", e.toString());
        }
    }

    private Path getConfigBackup() {
        return directory.getDataDirectory().resolve("agent.yaml.backup");
    }

    private static <T> boolean hasContent(Path backup, Loader<T> loader, T expected) {
        try {
            return loader.loadFrom(backup).equals(expected);
        } catch (IOException | IllegalArgumentException absentOrDamaged) {
            return false;
        }
    }

    private static <T> T loadOrUseBackup(Path path, Path backup, Loader<T> loader) throws IOException {
        try {
            return loader.loadFrom(path);
        } catch (NoSuchFileException absent) {
            throw absent;
        } catch (IOException e) {
            if (!LocalDisk.pathExists(backup)) {
                throw new IOException("cannot read " + path + ": " + e, e);
            }
            LOG.error("Cannot read {}, so the agent uses {}: {}", path, backup, e.toString());
            return loader.loadFrom(backup);
        }
    }
}
