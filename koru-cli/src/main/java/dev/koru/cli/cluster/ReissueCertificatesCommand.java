package dev.koru.cli.cluster;

import dev.koru.cli.common.ClusterDirectoryOption;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputOptions;
import dev.koru.server.ClusterDirectory;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Replaces the certificates in a cluster directory. */
@Command(
        name = "reissue-certificates",
        description = "Issue new root and node certificates under the same root keys. Robots need no change.")
final class ReissueCertificatesCommand implements Callable<Integer> {
    @Mixin
    CertificateNameOption certificateNames;

    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Mixin
    OutputOptions output;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = new ClusterDirectory(clusterDirectory.getDirectory());
        output.printResult(
                directory.reissueCertificates(certificateNames.names),
                description ->
                        "Reissued the certificates of %d nodes.%nFor a node on another machine, copy the files in %s to its credentials directory. No restart is needed."
                                .formatted(
                                        description.cluster().nodes().size(),
                                        directory.getNodeLayout("NAME").getCredentialsDirectory()));
        return ExitCodes.SUCCESS;
    }
}
