import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.runtime.PeerKind;
import dev.koru.runtime.Port;
import dev.koru.security.CertificateAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.OrderSignatures;
import dev.koru.security.SiteKey;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;

/**
 * The client of site_credential.py. It presents the keys of a site node's directory to one server on loopback, and prints what that
 * accepts. With a node's directory, it presents that node's identity instead, as the control.
 *
 * <p>Arguments: BASE_PORT SITE_DIRECTORY DIGEST [NODE_DIRECTORY]
 */
final class SiteCredentialProbe {
    private static final int SILENCE_MILLIS = 2000;

    public static void main(String[] arguments) throws Exception {
        int basePort = Integer.parseInt(arguments[0]);
        Path directory = Path.of(arguments[1]);
        Credentials machine = Credentials.load(directory.resolve("credentials"));
        Map<String, Identity> identities = arguments.length > 3
                ? Map.of("node", Credentials.load(Path.of(arguments[3], "credentials")).identity())
                : listSiteIdentities(directory, machine);
        for (Port port : Port.values()) {
            for (Map.Entry<String, Identity> identity : identities.entrySet()) {
                if (port != Port.API && isAccepted(machine, identity.getValue(), basePort, port)) {
                    System.out.println("accepted " + identity.getKey() + " " + port);
                }
            }
        }
        for (Identity identity : identities.values()) {
            sendOrders(machine, identity, basePort, arguments[2]);
        }
    }

    /** The site key gets a certificate from a namesake of each authority. The one for a node is also saved, for a false gateway. */
    private static Map<String, Identity> listSiteIdentities(Path directory, Credentials machine) throws IOException {
        SiteKey key = SiteKey.loadOrCreate(directory.resolve("site/site.key"));
        Map<String, Identity> identities = new TreeMap<>(Map.of("machine", machine.identity()));
        Map<String, X509Certificate> roots = Map.of(
                "node-1", machine.trustRoots().node(),
                "own-new", machine.trustRoots().robot(),
                "operator", machine.trustRoots().operator());
        roots.forEach((name, root) -> identities.put(
                "site-key-as-" + name,
                new Identity(
                        key.privateKey(),
                        CertificateAuthority.create(Identity.getSubjectName(root))
                                .issueCertificate(
                                        name, key.publicKey(), List.of(name, "127.0.0.1"), Duration.ofDays(1)))));
        identities.get("site-key-as-node-1").save(directory, "false-node");
        return identities;
    }

    /** A server waits silently for the first message of a client that it has accepted. */
    private static boolean isAccepted(Credentials machine, Identity identity, int basePort, Port port)
            throws GeneralSecurityException {
        try (SSLSocket socket = connect(machine, identity, basePort, port)) {
            socket.startHandshake();
            socket.setSoTimeout(SILENCE_MILLIS);
            try {
                return socket.getInputStream().read() >= 0;
            } catch (SocketTimeoutException silent) {
                return true;
            }
        } catch (IOException refused) {
            return false;
        }
    }

    /** Carries a recall and a suspension of the promoted model, with both forms of a signature, as any robot may. */
    private static void sendOrders(Credentials machine, Identity signer, int basePort, String digest) throws Exception {
        Directive directive = sendHello(machine, basePort, List.of());
        for (long rolloutId : new long[] {0, directive.getDesired().getRolloutId()}) {
            RevertOrder.Builder order = RevertOrders.createSuspension(directive.getClusterId(), digest, rolloutId, "check");
            sendHello(machine, basePort, List.of(OrderSignatures.signAsNode(order.clone(), signer)));
            sendHello(machine, basePort, List.of(OrderSignatures.signAsOperator(order.clone(), signer)));
        }
    }

    private static Directive sendHello(Credentials machine, int basePort, List<RevertOrder> orders) throws Exception {
        try (SSLSocket socket = connect(machine, machine.identity(), basePort, Port.ROBOT)) {
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            Hello.Builder hello = Hello.newBuilder().setBootId(1).setObeysRevertOrders(true);
            writeFrame(output, RobotMessage.newBuilder().setHello(hello.addAllHeldOrders(orders)));
            writeFrame(output, RobotMessage.newBuilder().setFrame(ReportFrame.newBuilder().addAllHeldOrders(orders)));
            DataInputStream input = new DataInputStream(socket.getInputStream());
            return GatewayMessage.parseFrom(input.readNBytes(input.readInt()))
                    .getDirectiveUpdate()
                    .getDirective();
        }
    }

    private static void writeFrame(DataOutputStream output, RobotMessage.Builder message) throws IOException {
        byte[] body = message.build().toByteArray();
        output.writeInt(body.length);
        output.write(body);
    }

    private static SSLSocket connect(Credentials machine, Identity identity, int basePort, Port port)
            throws IOException, GeneralSecurityException {
        char[] password = "check".toCharArray();
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("client", identity.privateKey(), password, new Certificate[] {identity.certificate()});
        store.setCertificateEntry("nodes", machine.trustRoots().node());
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, password);
        TrustManagerFactory roots = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        roots.init(store);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keys.getKeyManagers(), roots.getTrustManagers(), null);
        SSLSocket socket = (SSLSocket)
                context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), basePort + port.getOffset());
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {port.getClientKind() == PeerKind.NODE ? "koru-node/2" : "koru/1"});
        socket.setSSLParameters(parameters);
        socket.setSoTimeout(30_000);
        return socket;
    }
}
