package dev.koru.agent.command;

import dev.koru.agent.daemon.AgentDirectory;
import dev.koru.agent.daemon.DaemonConfig;
import dev.koru.api.Validation;
import dev.koru.api.access.Enrollment;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.client.ClientProfile;
import dev.koru.api.client.KoruClient;
import dev.koru.api.json.Yaml;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import dev.koru.security.TrustRoots;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "enroll",
        description = "Generate the robot's key, have the cluster certify it, and create agent.yaml unless it exists.")
final class EnrollCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    DirectoryOption directoryOption;

    @Parameters(paramLabel = "ROBOT_ID", description = "The robot's id in the inventory.")
    String robotId;

    @Option(names = "--installed-model", paramLabel = "FILE", description = "The model that the robot runs now.")
    @Nullable
    Path installedModel;

    @Option(
            names = "--cluster-directory",
            paramLabel = "DIRECTORY",
            defaultValue = "${env:KORU_CLUSTER_DIRECTORY:-.koru}",
            description = "Without --endpoint, read client.yaml here (default: KORU_CLUSTER_DIRECTORY or .koru).")
    Path clusterDirectory;

    @ArgGroup(exclusive = false)
    @Nullable
    RemoteCluster remoteCluster;

    static final class RemoteCluster {
        @Option(
                names = "--endpoint",
                paramLabel = "URL",
                split = ",",
                required = true,
                description = "Controller URL, https://HOST:PORT.")
        List<URI> endpoints;

        @Option(
                names = "--ca-certificate",
                paramLabel = "FILE",
                required = true,
                description = "The cluster's node CA certificate.")
        String caCertificateFile;

        @Option(
                names = "--token-file",
                paramLabel = "FILE",
                required = true,
                description = "File with an enroller or admin token.")
        String tokenFile;
    }

    @Override
    public Integer call() throws IOException {
        AgentDirectory directory = directoryOption.getDirectory();
        String installedModelFile =
                installedModel == null ? null : installedModel.toRealPath().toString();
        ClientProfile profile = remoteCluster == null
                ? ClientProfile.read(clusterDirectory)
                : new ClientProfile(remoteCluster.endpoints, remoteCluster.caCertificateFile, remoteCluster.tokenFile);
        checkSameCluster(directory, profile);
        KeyPair keys = Identity.generateKeyPair();
        Enrollment enrollment = KoruClient.connect(profile)
                .access()
                .enrollRobot(new EnrollmentRequest(robotId, Pem.formatPublicKey(keys.getPublic())));
        TrustRoots trustRoots = new TrustRoots(
                Pem.parseCertificate(enrollment.nodeCaPem()),
                Pem.parseCertificate(enrollment.robotCaPem()),
                Pem.parseCertificate(enrollment.operatorCertificatePem()));
        Files.createDirectories(directory.root());
        new Credentials(new Identity(keys.getPrivate(), Pem.parseCertificate(enrollment.certificatePem())), trustRoots)
                .save(directory.getCredentialsDirectory());
        if (!Files.exists(directory.getConfigFile())) {
            Yaml.write(
                    directory.getConfigFile(),
                    new DaemonConfig(
                            enrollment.gateways(), profile.endpoints(), installedModelFile, null, null, null, null));
        }
        command.commandLine()
                .getOut()
                .println("Enrolled robot " + robotId + ". Configuration: " + directory.getConfigFile());
        return CommandLine.ExitCode.OK;
    }

    /** The saved state pins the cluster, so an agent that keeps it would reject every directive of another one. */
    private static void checkSameCluster(AgentDirectory directory, ClientProfile profile) throws IOException {
        if (Files.exists(directory.getCredentialsDirectory())) {
            X509Certificate enrolledRoot =
                    TrustRoots.load(directory.getCredentialsDirectory()).node();
            Validation.require(
                    enrolledRoot.equals(ClientProfile.readCertificate(Path.of(profile.caCertificateFile()))),
                    directory.root() + " belongs to another cluster; use an empty directory");
        }
    }
}
