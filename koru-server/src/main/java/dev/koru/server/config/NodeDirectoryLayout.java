package dev.koru.server.config;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.koru.api.json.Yaml;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;

/** The files of one node. The directory is self-contained, so it can be moved to the node's machine.
 *
 * @param environment variables such as {@code KORU_BIND_HOST}, which override the text settings of {@code node.yaml}
 */
public record NodeDirectoryLayout(Path root, Map<String, String> environment) {
    public NodeDirectoryLayout {
        root = root.toAbsolutePath().normalize();
    }

    public NodeDirectoryLayout(Path root) {
        this(root, Map.of());
    }

    public NodeConfig readConfig() throws IOException {
        ObjectNode settings = Yaml.MAPPER.valueToTree(Yaml.read(getConfigFile(), NodeConfig.class));
        for (RecordComponent component : NodeConfig.class.getRecordComponents()) {
            String key = PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(component.getName());
            String value = environment.getOrDefault("KORU_" + key.toUpperCase(Locale.ROOT), "");
            if (component.getType() == String.class && !key.equals("cluster_id") && !value.isEmpty()) {
                settings.put(key, value);
            }
        }
        return Yaml.MAPPER.treeToValue(settings, NodeConfig.class);
    }

    public boolean hasConfig() {
        return Files.exists(getConfigFile());
    }

    public void writeConfig(NodeConfig config) throws IOException {
        Yaml.write(getConfigFile(), config);
    }

    public Path getDataDirectory() throws IOException {
        return root.resolve(readConfig().dataDirectory());
    }

    public Path getCredentialsDirectory() {
        return root.resolve("credentials");
    }

    private Path getConfigFile() {
        return root.resolve("node.yaml");
    }
}
