package dev.koru.http;

import dev.koru.security.ApiCertificates;
import dev.koru.security.ServerCertificate;
import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.eclipse.jetty.util.ssl.X509;
import org.jspecify.annotations.Nullable;

/** Presents the company's certificate to a client that asks for a name that it covers, and otherwise the node's. */
final class ApiKeyManager extends X509ExtendedKeyManager {
    private static final String NODE_ALIAS = "node";
    private static final String COMPANY_ALIAS = "company";

    private final Supplier<ApiCertificates> certificates;

    ApiKeyManager(Supplier<ApiCertificates> certificates) {
        this.certificates = certificates;
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        String alias = prefersCompanyCertificate((ExtendedSSLSession) engine.getHandshakeSession())
                ? COMPANY_ALIAS
                : NODE_ALIAS;
        return getCertificate(alias).getLeaf().getPublicKey().getAlgorithm().equals(keyType) ? alias : null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return getCertificate(alias).chain().toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return getCertificate(alias).privateKey();
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return new String[] {NODE_ALIAS, COMPANY_ALIAS};
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return NODE_ALIAS;
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return new String[0];
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return null;
    }

    /** A client that connects to an IP address sends no name. */
    private boolean prefersCompanyCertificate(ExtendedSSLSession session) {
        ServerCertificate company = certificates.get().company();
        if (company == null) {
            return false;
        }
        X509 names = new X509(COMPANY_ALIAS, company.getLeaf());
        List<SNIServerName> requested = session.getRequestedServerNames();
        return requested.isEmpty()
                ? company.listHosts().stream().anyMatch(host -> host.matches("[0-9.]+|.*:.*"))
                : requested.get(0) instanceof SNIHostName name && names.matches(name.getAsciiName());
    }

    private ServerCertificate getCertificate(String alias) {
        ApiCertificates current = certificates.get();
        return alias.equals(COMPANY_ALIAS) && current.company() != null ? current.company() : current.node();
    }
}
