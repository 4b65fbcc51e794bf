package dev.koru.agent.daemon;

import dev.koru.api.Validation;
import dev.koru.api.json.Yaml;
import dev.koru.protocol.Components;
import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;

/** The layout of the directory that holds one agent's configuration, credentials and data. */
public record AgentDirectory(Path root) {
    public Path getConfigFile() {
        return root.resolve("agent.yaml");
    }

    public Path getCredentialsDirectory() {
        return root.resolve("credentials");
    }

    /** It is inside the credentials, so that removing them from a disk image removes it too. */
    public Path getCredentialsBackup() {
        return getCredentialsDirectory().resolve("backup");
    }

    /** The authorities of the API at enrollment, which differ from the node root behind a load balancer. */
    public Path getApiAuthorityFile() {
        return getCredentialsDirectory().resolve("api-ca.crt");
    }

    public Path getSocketFile() {
        return root.resolve("control.sock");
    }

    public Path getCacheDirectory() {
        return root.resolve("cache");
    }

    public Path getCacheSocketFile() {
        return root.resolve("cache.sock");
    }

    /** Has a site node's key, baselines and holds. */
    public Path getSiteDirectory() {
        return root.resolve("site");
    }

    public Path getSiteSocketFile() {
        return root.resolve("site.sock");
    }

    public Path getGapDirectory() {
        return root.resolve("control.sock.gaps");
    }

    public Path getAttachmentMarker(String component) {
        return root.resolve(component.equals(Components.MAIN) ? "control.attached" : "control.attached-" + component);
    }

    public Path getDataDirectory() {
        return root.resolve("data");
    }

    public Path getModelDirectory() {
        return root.resolve("models");
    }

    DaemonConfig readConfig() throws IOException {
        Validation.require(
                LocalDisk.pathExists(getConfigFile()),
                getConfigFile() + " does not exist; run the enroll command first, or pass --directory");
        return Yaml.read(getConfigFile(), DaemonConfig.class);
    }
}
