package dev.koru.security;

import dev.koru.runtime.PeerKind;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;

/** The root certificate of each kind of peer. The operator root also verifies models and suspend orders. */
public record TrustRoots(X509Certificate node, X509Certificate robot, X509Certificate operator) {
    public static final String NODE_FILE_NAME = "node-ca";
    public static final String ROBOT_FILE_NAME = "robot-ca";
    public static final String OPERATOR_FILE_NAME = "operator";

    public static TrustRoots load(Path directory) throws IOException {
        return new TrustRoots(
                Identity.loadCertificate(directory, NODE_FILE_NAME),
                Identity.loadCertificate(directory, ROBOT_FILE_NAME),
                Identity.loadCertificate(directory, OPERATOR_FILE_NAME));
    }

    public void save(Path directory) throws IOException {
        Identity.saveCertificate(directory, NODE_FILE_NAME, node);
        Identity.saveCertificate(directory, ROBOT_FILE_NAME, robot);
        Identity.saveCertificate(directory, OPERATOR_FILE_NAME, operator);
    }

    public X509Certificate getRoot(PeerKind kind) {
        return switch (kind) {
            case NODE -> node;
            case ROBOT -> robot;
            case OPERATOR -> operator;
        };
    }
}
