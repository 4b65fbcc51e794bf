package dev.koru.agent.command;

import dev.koru.agent.daemon.AgentDirectory;
import dev.koru.agent.daemon.DaemonConfig;
import dev.koru.agent.local.SocketFiles;
import dev.koru.agent.storage.SpoolOwner;
import dev.koru.api.Validation;
import dev.koru.api.access.Enrollment;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.client.ConnectionSettings;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.ServerTrust;
import dev.koru.api.json.Json;
import dev.koru.api.json.Yaml;
import dev.koru.runtime.FileOwner;
import dev.koru.runtime.LocalDisk;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import dev.koru.security.RootChain;
import dev.koru.security.RootRole;
import dev.koru.security.SecretFiles;
import dev.koru.security.TrustRoots;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "enroll",
        description =
                "Have the cluster certify the robot's key, and create agent.yaml unless it exists. Needs an enroller or admin token.")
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
            description = "Directory that contains client.yaml (default: KORU_CLUSTER_DIRECTORY or .koru).")
    Path clusterDirectory;

    @Mixin
    ProfileOptions profile;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean json;

    record Result(String robotId, String configFile) {}

    @Override
    public Integer call() throws IOException {
        AgentDirectory directory = directoryOption.getDirectory();
        // An existing configuration, like the hooks beside it, may belong to root on purpose.
        List<Path> writtenPaths = new ArrayList<>(List.of(
                directory.getCredentialsDirectory(),
                directory.getDataDirectory(),
                directory.getModelDirectory(),
                directory.root().resolve(LocalDisk.LOCK_FILE_NAME)));
        if (lacksConfig(directory)) {
            writtenPaths.add(directory.getConfigFile());
        }
        try {
            return enrollRobot(directory);
        } finally {
            for (Path path : writtenPaths) {
                // The agent's user must not be able to direct root to other files with a link.
                if (Files.exists(path) && !Files.isSymbolicLink(path)) {
                    FileOwner.readOwner(directory.root()).adoptFilesOfRoot(path);
                }
            }
        }
    }

    private int enrollRobot(AgentDirectory directory) throws IOException {
        String installedModelFile =
                installedModel == null ? null : installedModel.toRealPath().toString();
        Validation.require(
                installedModel == null || !Files.isDirectory(installedModel),
                "--installed-model is a directory, expected one file");
        ConnectionSettings settings = profile.toSettings(clusterDirectory);
        List<URI> apiEndpoints = settings.readEndpoints();
        ServerTrust trust = settings.readTrust().ignoringDates();
        KoruClient client = KoruClient.connect(apiEndpoints, trust, settings.readToken());
        LocalDisk.createDirectories(directory.getModelDirectory());
        EnrollmentKeys keyFiles = new EnrollmentKeys(directory.getCredentialsDirectory(), robotId);
        String formerId = keyFiles.findCertificate(Credentials.IDENTITY_FILE_NAME)
                .map(Identity::getSubjectName)
                .orElse(robotId);
        if (!formerId.equals(robotId)) {
            // A running agent would send its reports under both ids.
            LocalDisk.open(directory.root()).lock().close();
        }
        SpoolOwner.recordFormerOwner(LocalDisk.open(directory.getDataDirectory()), formerId);
        KeyPair keys = keyFiles.selectKeyPair(formerId.equals(robotId));
        Enrollment enrollment =
                client.access().enrollRobot(new EnrollmentRequest(robotId, Pem.formatPublicKey(keys.getPublic())));
        TrustRoots trustRoots = new TrustRoots(
                        Pem.parseCertificate(enrollment.nodeCaPem()),
                        Pem.parseCertificate(enrollment.robotCaPem()),
                        Pem.parseCertificate(enrollment.operatorCertificatePem()))
                .acceptChain(RootChain.parseBase64(Objects.requireNonNullElse(enrollment.trustChain(), "")));
        checkSameCluster(directory, keyFiles.findCertificate(TrustRoots.NODE_FILE_NAME), trustRoots);
        // The backup of a disk image has the key of another robot.
        LocalDisk.open(directory.getCredentialsDirectory())
                .delete(directory.getCredentialsBackup().getFileName().toString());
        new Credentials(new Identity(keys.getPrivate(), Pem.parseCertificate(enrollment.certificatePem())), trustRoots)
                .save(directory.getCredentialsDirectory());
        SecretFiles.write(
                directory.getApiAuthorityFile(),
                trust.authorities().stream().map(Pem::formatCertificate).collect(Collectors.joining()));
        keyFiles.deletePendingKey();
        if (lacksConfig(directory)) {
            SocketFiles.prepareFallbackLink(directory.getSocketFile());
            writeConfig(directory, DaemonConfig.createDefault(enrollment.gateways(), apiEndpoints, installedModelFile));
        } else if (installedModelFile != null
                && !new String(Files.readAllBytes(directory.getConfigFile()), StandardCharsets.UTF_8)
                        .contains(installedModelFile)) {
            command.commandLine()
                    .getErr()
                    .println("warning: " + directory.getConfigFile()
                            + " is kept, so --installed-model has no effect; set installed_model there");
        }
        command.commandLine()
                .getOut()
                .println(
                        json
                                ? Json.MAPPER.writeValueAsString(new Result(
                                        robotId, directory.getConfigFile().toString()))
                                : "Enrolled robot " + robotId + ". Configuration: " + directory.getConfigFile());
        return CommandLine.ExitCode.OK;
    }

    private static boolean lacksConfig(AgentDirectory directory) throws IOException {
        return !LocalDisk.pathExists(directory.getConfigFile()) || Files.size(directory.getConfigFile()) == 0;
    }

    /** The saved state pins the cluster, so an agent that keeps it would reject every directive of another one. */
    private static void checkSameCluster(
            AgentDirectory directory, Optional<X509Certificate> formerRoot, TrustRoots roots) {
        Validation.require(
                roots.isKnownKey(RootRole.NODE, formerRoot.orElse(roots.node())),
                directory.root() + " belongs to another cluster; use an empty directory");
    }

    private static void writeConfig(AgentDirectory directory, DaemonConfig config) throws IOException {
        Path draftFile = directory.root().resolve("agent.yaml.tmp");
        Yaml.write(draftFile, config);
        LocalDisk.open(directory.root())
                .replaceFile(directory.getConfigFile().getFileName().toString(), Files.readAllBytes(draftFile));
    }
}
