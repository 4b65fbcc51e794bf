package dev.koru.api.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.List;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Creates the sockets of {@link HttpsURLConnection} for one destination. The JDK pools connections per factory. */
final class DestinationSocketFactory extends SSLSocketFactory {
    /** No company certificate covers this name, so a node answers with the certificate from the cluster's own CA. */
    private static final String NODE_CERTIFICATE_NAME = "koru-node.invalid";

    private final SSLSocketFactory tls;
    private final Destination destination;
    private volatile boolean requestsNodeCertificate;

    DestinationSocketFactory(SSLSocketFactory tls, Destination destination) {
        this.tls = tls;
        this.destination = destination;
    }

    void setRequestsNodeCertificate(boolean requestsNodeCertificate) {
        this.requestsNodeCertificate = requestsNodeCertificate;
    }

    /** Returns a plain socket. {@link HttpsURLConnection} connects it, and then has this factory layer TLS over it. */
    @Override
    public Socket createSocket() {
        return new Socket(java.net.Proxy.NO_PROXY) {
            @Override
            public void connect(SocketAddress endpoint, int timeoutMillis) throws IOException {
                InetAddress address = destination.address();
                super.connect(
                        address == null
                                ? endpoint
                                : new InetSocketAddress(address, ((InetSocketAddress) endpoint).getPort()),
                        timeoutMillis);
            }
        };
    }

    @Override
    public Socket createSocket(Socket plainSocket, String host, int port, boolean autoClose) throws IOException {
        SSLSocket socket = (SSLSocket) tls.createSocket(plainSocket, host, port, autoClose);
        if (requestsNodeCertificate) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setServerNames(List.of(new SNIHostName(NODE_CERTIFICATE_NAME)));
            socket.setSSLParameters(parameters);
        }
        return socket;
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        throw refuseConnectedSocket();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        throw refuseConnectedSocket();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localAddress, int localPort) throws IOException {
        throw refuseConnectedSocket();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localAddress, int localPort) throws IOException {
        throw refuseConnectedSocket();
    }

    @Override
    public String[] getDefaultCipherSuites() {
        return tls.getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
        return tls.getSupportedCipherSuites();
    }

    private SocketException refuseConnectedSocket() {
        return new SocketException("cannot start TLS on the connection to " + destination);
    }
}
