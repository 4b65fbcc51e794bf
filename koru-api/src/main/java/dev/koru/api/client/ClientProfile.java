package dev.koru.api.client;

import dev.koru.api.json.Yaml;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * How to reach a cluster: the content of {@code client.yaml}. Relative paths are resolved against that file's directory.
 *
 * @param endpoints {@code https://host:port} of each controller
 */
public record ClientProfile(List<URI> endpoints, String caCertificateFile, String tokenFile) {
    public static final String FILE_NAME = "client.yaml";

    /** Reads the profile of a cluster directory, and resolves its paths. */
    public static ClientProfile read(Path clusterDirectory) throws IOException {
        ClientProfile profile = Yaml.read(clusterDirectory.resolve(FILE_NAME), ClientProfile.class);
        return new ClientProfile(
                profile.endpoints,
                clusterDirectory.resolve(profile.caCertificateFile).toString(),
                clusterDirectory.resolve(profile.tokenFile).toString());
    }

    public static String readToken(Path file) throws IOException {
        return Files.readString(file).strip();
    }

    /** Returns this profile after a change of the controllers. Other endpoints, such as a load balancer, remain. */
    public ClientProfile withChangedControllers(List<URI> previous, List<URI> current) {
        List<URI> changed = Stream.concat(
                        endpoints.stream().filter(url -> current.contains(url) || !previous.contains(url)),
                        current.stream().filter(url -> !previous.contains(url)))
                .distinct()
                .toList();
        return new ClientProfile(changed.isEmpty() ? current : changed, caCertificateFile, tokenFile);
    }

    public void write(Path clusterDirectory) throws IOException {
        Yaml.write(clusterDirectory.resolve(FILE_NAME), this);
    }
}
