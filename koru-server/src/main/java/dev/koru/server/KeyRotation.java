package dev.koru.server;

import com.google.protobuf.ByteString;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.endpoint.TrustEndpoints;
import dev.koru.api.json.Yaml;
import dev.koru.api.trust.EmergencyKeyInfo;
import dev.koru.api.trust.EmergencyKeyRequest;
import dev.koru.api.trust.TrustChainInfo;
import dev.koru.api.trust.TrustChange;
import dev.koru.cluster.NodeDirectory;
import dev.koru.netty.SystemEnvironment;
import dev.koru.runtime.LocalDisk;
import dev.koru.security.CertificateIssuer;
import dev.koru.security.Certificates;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.RootChain;
import dev.koru.security.RootKeyFiles;
import dev.koru.security.RootRole;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * The operator's side of a rotation: signs the next version of the roots, and installs new keys on the nodes. Each method blocks,
 * and first completes what an interrupted one has left.
 */
public record KeyRotation(ClusterDirectory directory, KoruClient client) {
    /**
     * The outcome of a rotation or retirement.
     *
     * @param changedRoles empty if an earlier command had saved the change
     * @param pendingNodes the nodes that have not confirmed {@code version} and their keys under it
     */
    public record Result(int version, List<String> changedRoles, List<String> pendingNodes) {}

    /** Replaces the roots of {@code roles}, except those whose previous root is not retired yet. */
    public Result rotateRoots(Set<RootRole> roles) throws IOException {
        try (Closeable lock = lockDirectory()) {
            RootChain chain = synchronizeChain();
            Map<RootRole, Identity> replacements = new EnumMap<>(RootRole.class);
            for (RootRole role : roles) {
                if (chain.findPreviousRoot(role).isEmpty()) {
                    replacements.put(role, getKeyFiles().prepareNextKey(role));
                }
            }
            if (!replacements.isEmpty()) {
                saveChain(
                        ClusterAuthority.load(directory.root())
                                .rotateRoots(replacements)
                                .chain(),
                        false);
            }
            return createResult(replacements.keySet());
        }
    }

    /** Ends the trust in the previous roots of {@code roles}. */
    public Result retireRoots(Set<RootRole> roles, boolean force) throws IOException {
        try (Closeable lock = lockDirectory()) {
            RootChain chain = synchronizeChain();
            Set<RootRole> retired = new TreeSet<>(roles);
            retired.removeIf(role -> chain.findPreviousRoot(role).isEmpty());
            Validation.require(!chain.isEmpty(), "no root has been replaced; run 'koru trust rotate' first");
            if (!retired.isEmpty()) {
                installKeys();
                TrustChainInfo info = client.call(TrustEndpoints.GET_CHAIN);
                List<ByteString> signingKeys = info.signingKeys().stream()
                        .map(key -> ByteString.copyFrom(Base64.getDecoder().decode(key)))
                        .toList();
                saveChain(
                        ClusterAuthority.load(directory.root())
                                .retireRoots(retired, info.modelDigests(), signingKeys)
                                .chain(),
                        force);
            }
            return createResult(retired);
        }
    }

    /** Writes a directory from which {@code koru rollout suspend} works in the name of {@code name}, and no other command does. */
    public EmergencyKeyInfo createEmergencyKey(String name, Path outputDirectory) throws IOException {
        Validation.require(!LocalDisk.pathExists(outputDirectory), outputDirectory + " already exists");
        ClusterDirectory.Description description = directory.readDescription();
        Credentials operator = Credentials.loadOperator(directory.root());
        Validation.require(
                Certificates.hasSameKey(
                        operator.identity().certificate(), operator.trustRoots().operator()),
                directory.root() + " lacks the operator key");
        // The cluster must list the key before it exists, or nobody could revoke it.
        EmergencyKeyInfo created = client.call(
                TrustEndpoints.CREATE_EMERGENCY_KEY,
                new EmergencyKeyRequest(
                        name,
                        Certificates.computeFingerprint(operator.trustRoots().operator())));
        ClusterAuthority.issueEmergencyKey(operator, name).save(Credentials.getOperatorDirectory(outputDirectory));
        Yaml.write(outputDirectory.resolve(ClusterDirectory.DESCRIPTION_FILE_NAME), description);
        return created;
    }

    private Closeable lockDirectory() throws IOException {
        String clusterId = directory.readDescription().clusterId();
        Validation.require(
                CertificateIssuer.existsIn(directory.root()) && Credentials.hasOperatorKey(directory.root()),
                directory.root()
                        + " needs both authority/ and the key in operator/, which together sign the next version of the roots");
        Validation.require(
                clusterId.equals(client.call(ClusterEndpoints.GET_CLUSTER).clusterId()),
                directory.root() + " belongs to another cluster than the endpoints");
        return LocalDisk.open(Credentials.getOperatorDirectory(directory.root()))
                .lock();
    }

    private RootKeyFiles getKeyFiles() {
        return new RootKeyFiles(directory.root());
    }

    /** The cluster is behind the directory only if every controller has lost its data and its rotated keys. */
    private RootChain synchronizeChain() throws IOException {
        RootChain saved =
                RootChain.parseBase64(client.call(TrustEndpoints.GET_CHAIN).chain());
        RootChain chain = getKeyFiles().adoptChain(saved).chain();
        if (chain.getVersion() > saved.getVersion()) {
            saveChain(chain, true);
        }
        return chain;
    }

    private void saveChain(RootChain chain, boolean force) throws IOException {
        client.call(TrustEndpoints.EXTEND_CHAIN, new TrustChange(chain.formatBase64(), force));
        getKeyFiles().adoptChain(chain);
    }

    private Result createResult(Set<RootRole> changedRoles) throws IOException {
        return new Result(
                getKeyFiles().loadTrustRoots().getVersion(),
                changedRoles.stream().map(RootRole::getName).toList(),
                installKeys());
    }

    /** Sends keys only to the addresses of {@code cluster.yaml}, which no holder of a leaked key can change. Returns the pending nodes. */
    private List<String> installKeys() throws IOException {
        ClusterDirectory.Description description = directory.readDescription();
        CertificateIssuer issuer = CertificateIssuer.load(directory.root());
        Credentials credentials =
                issuer.issueNodeCredentials(Credentials.AUTHORITY_PEER_NAME, SystemEnvironment.LOOPBACK_HOST);
        Map<String, NodeSpec> nodesByName = new LinkedHashMap<>();
        description.cluster().nodes().forEach(node -> nodesByName.put(node.name(), node));
        try (SystemEnvironment environment = new SystemEnvironment(directory.root(), credentials)) {
            return new NodeKeyInstaller(
                            environment.getNetwork(),
                            new NodeDirectory(description.cluster().toTopology()),
                            environment.createEventLoop("key-rotation"),
                            issuer.chain().getVersion(),
                            name -> {
                                NodeSpec node = Objects.requireNonNull(nodesByName.get(name));
                                return issuer.issueNodeKeys(
                                        name,
                                        description.listHosts(node),
                                        node.roles().contains(NodeRole.CONTROLLER));
                            })
                    .installKeys(List.copyOf(nodesByName.keySet()))
                    .join();
        }
    }
}
