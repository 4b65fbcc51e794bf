package dev.koru.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --certificate-name} mixin. */
final class CertificateNameOption {
    @Option(
            names = "--certificate-name",
            paramLabel = "HOST",
            split = ",",
            description =
                    "Add a host name or IP address to every node's certificate, such as a load balancer's. Repeatable.")
    List<String> names = new ArrayList<>();
}
