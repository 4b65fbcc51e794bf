package dev.koru.server;

import dev.koru.api.ControllerApi;
import dev.koru.api.Validation;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.cluster.NodeTrust;
import dev.koru.gate.offline.GateWarmUp;
import dev.koru.http.ApiServer;
import dev.koru.ingest.IngestOptions;
import dev.koru.ingest.segment.DiskObjectStore;
import dev.koru.netty.SystemEnvironment;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.Port;
import dev.koru.security.ApiCertificateLoader;
import dev.koru.security.NodeKeyring;
import dev.koru.security.SecretFiles;
import dev.koru.server.config.NodeConfig;
import dev.koru.server.config.NodeDirectoryLayout;
import dev.koru.server.storage.S3Address;
import dev.koru.server.storage.S3Store;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node as an operating system process. It has no shutdown procedure: every stop is handled as a crash. */
public final class Server {
    private static final Logger LOG = LoggerFactory.getLogger(Server.class);
    private static final int MAX_GATEWAY_THREADS = 4;

    /** After a restart, the robots' handshakes and a real gate need the cores first. See journal/power-loss.md. */
    private static final long WARM_UP_DELAY_SECONDS = 6;

    private Server() {}

    /** Runs {@code roles}, or all of the node's roles if the list is empty, until the process ends. */
    public static void run(NodeDirectoryLayout layout, List<NodeRole> roles) throws IOException, InterruptedException {
        NodeSpec spec = layout.readConfig().node();
        Validation.require(
                spec.roles().containsAll(roles), "node " + spec.name() + " has only the roles " + spec.roles());
        try (Closeable lock = LocalDisk.open(layout.getDataDirectory()).lock()) {
            startNode(layout, roles.isEmpty() ? spec.roles() : roles);
            LOG.info("Node {} is listening on {}", spec.name(), spec.toUrl());
            new CountDownLatch(1).await();
        }
    }

    private static void startNode(NodeDirectoryLayout layout, List<NodeRole> roles) throws IOException {
        NodeConfig config = layout.readConfig();
        NodeKeyring keyring = NodeKeyring.load(layout.getCredentialsDirectory(), roles.contains(NodeRole.CONTROLLER));
        String bindHost =
                Objects.requireNonNullElse(config.bindHost(), config.node().host());
        int basePort = config.node().basePort();
        PrometheusMeterRegistry registry = createRegistry(layout.getDataDirectory());
        SystemEnvironment environment =
                new SystemEnvironment(layout.getDataDirectory(), keyring.selectCredentials(), bindHost, basePort);
        NodeTrust trust = NodeTrust.open(environment, keyring);
        if (!trust.getKeyring().equals(keyring)) {
            environment.getNetwork().setCredentials(trust.getCredentials());
        }
        trust.addListener(changed -> {
            environment.getNetwork().setCredentials(changed.selectCredentials());
            copyKeyring(changed, layout.getCredentialsDirectory());
        });
        Node node = new Node(environment, config, trust, registry);
        ControllerApi api = null;
        if (roles.contains(NodeRole.CONTROLLER)) {
            api = node.startController().getApi();
        }
        if (roles.contains(NodeRole.INGEST)) {
            String archive = config.archiveDirectory();
            node.startIngest(
                    archive == null
                            ? IngestOptions.DEFAULT
                            : IngestOptions.DEFAULT.withArchive(
                                    S3Address.isS3Url(archive)
                                            ? new S3Store(S3Address.parse(archive))
                                            : new DiskObjectStore(
                                                    new ArchiveDirectory(
                                                            layout.root().resolve(archive), environment.getDisk()),
                                                    config.node().name())));
        }
        if (roles.contains(NodeRole.GATEWAY)) {
            node.startGateway(Math.min(MAX_GATEWAY_THREADS, Runtime.getRuntime().availableProcessors()));
        }
        node.startHealthChecks();
        ApiServer.start(
                api,
                bindHost,
                basePort + Port.API.getOffset(),
                new ApiCertificateLoader(layout.getCredentialsDirectory(), trust::getKeyring, InstantSource.system()),
                () -> trust.getKeyring().trustRoots(),
                registry,
                node::isReady,
                node::hasCaughtUp);
        if (roles.contains(NodeRole.CONTROLLER) || roles.contains(NodeRole.INGEST)) {
            CompletableFuture.delayedExecutor(
                            WARM_UP_DELAY_SECONDS, TimeUnit.SECONDS, environment.createWorker("gate-warm-up"))
                    .execute(GateWarmUp::runOneRollback);
        }
    }

    /** The copy outlasts the loss of the data directory. A container's credentials are often read-only. */
    private static void copyKeyring(NodeKeyring keyring, Path credentialsDirectory) {
        try {
            SecretFiles.write(
                    credentialsDirectory.resolve(NodeKeyring.FILE_NAME),
                    keyring.encodeKeys().toByteArray());
        } catch (IOException e) {
            LOG.warn(
                    "Only the data directory has the rotated keys, so replace the credentials with those from 'koru cluster reissue-certificates': {}",
                    e.toString());
        }
    }

    private static PrometheusMeterRegistry createRegistry(Path dataDirectory) {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Stream.of(
                        new JvmMemoryMetrics(),
                        new ProcessorMetrics(),
                        new FileDescriptorMetrics(),
                        new DiskSpaceMetrics(dataDirectory.toFile()))
                .forEach(metrics -> metrics.bindTo(registry));
        return registry;
    }
}
