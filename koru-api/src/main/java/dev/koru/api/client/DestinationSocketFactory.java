package dev.koru.api.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * Creates the sockets of {@link HttpsURLConnection} for one destination. The JDK pools connections per factory, so a call
 * that has a factory to itself can be aborted through that factory.
 */
final class DestinationSocketFactory extends SSLSocketFactory {
    /** No company certificate covers this name, so a node answers with the certificate from the cluster's own CA. */
    private static final String NODE_CERTIFICATE_NAME = "koru-node.invalid";

    private static final Pattern IP_ADDRESS = Pattern.compile("[0-9.]+|.*:.*");

    private final SSLSocketFactory tls;
    private final Destination destination;
    private final List<Socket> plainSockets = new ArrayList<>();
    private volatile boolean requestsNodeCertificate;
    private boolean closed;

    DestinationSocketFactory(SSLSocketFactory tls, Destination destination) {
        this.tls = tls;
        this.destination = destination;
    }

    void setRequestsNodeCertificate(boolean requestsNodeCertificate) {
        this.requestsNodeCertificate = requestsNodeCertificate;
    }

    /** Closes the connections below TLS, which never blocks, and refuses the JDK's attempts to reconnect. Thread-safe. */
    synchronized void closeSockets() {
        closed = true;
        for (Socket socket : plainSockets) {
            try {
                socket.close();
            } catch (IOException alreadyBroken) {
                // The descriptor is released all the same.
            }
        }
    }

    synchronized boolean isClosed() {
        return closed;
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
        trackSocket(plainSocket);
        SSLSocket socket = (SSLSocket) tls.createSocket(plainSocket, host, port, autoClose);
        // The JDK itself sends no name for a host without a dot.
        String serverName = requestsNodeCertificate ? NODE_CERTIFICATE_NAME : host.replaceFirst("\\.$", "");
        if (!IP_ADDRESS.matcher(serverName).matches()) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setServerNames(List.of(new SNIHostName(serverName)));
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

    private synchronized void trackSocket(Socket plainSocket) throws IOException {
        if (closed) {
            plainSocket.close();
            throw new SocketException("the call to " + destination + " was aborted");
        }
        plainSockets.removeIf(Socket::isClosed);
        plainSockets.add(plainSocket);
    }

    private SocketException refuseConnectedSocket() {
        return new SocketException("cannot start TLS on the connection to " + destination);
    }
}
