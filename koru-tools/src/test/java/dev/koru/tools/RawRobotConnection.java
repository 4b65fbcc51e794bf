package dev.koru.tools;

import com.google.protobuf.MessageLite;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.security.Credentials;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;

/** A blocking loopback connection on the JDK's TLS stack. Unlike the agent, it can send any bytes. */
final class RawRobotConnection implements Closeable {
    private static final int READ_TIMEOUT_MILLIS = 40_000;

    private final SSLSocket socket;
    private final DataInputStream input;

    RawRobotConnection(Credentials credentials, int port) throws IOException, GeneralSecurityException {
        socket = (SSLSocket)
                createTlsContext(credentials).getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {"koru/1"});
        socket.setSSLParameters(parameters);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    static byte[] encodeFrame(byte[] body) {
        return ByteBuffer.allocate(Integer.BYTES + body.length)
                .putInt(body.length)
                .put(body)
                .array();
    }

    void sendBytes(byte... bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    void sendMessage(MessageLite.Builder message) throws IOException {
        sendBytes(encodeFrame(message.build().toByteArray()));
    }

    /** Returns whether a byte or the end of the stream arrives within {@code timeoutMillis}. Consumes nothing. */
    boolean awaitInput(int timeoutMillis) throws IOException {
        socket.setSoTimeout(timeoutMillis);
        input.mark(1);
        try {
            input.read();
            return true;
        } catch (SocketTimeoutException e) {
            return false;
        } finally {
            input.reset();
            socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        }
    }

    byte[] readFrame() throws IOException {
        return input.readNBytes(input.readInt());
    }

    GatewayMessage readMessage() throws IOException {
        return GatewayMessage.parseFrom(readFrame());
    }

    /** Returns the messages that precede the gateway's close. */
    List<GatewayMessage> readUntilClosed() throws SocketTimeoutException {
        List<GatewayMessage> messages = new ArrayList<>();
        try {
            while (true) {
                messages.add(readMessage());
            }
        } catch (SocketTimeoutException e) {
            throw e;
        } catch (IOException closed) {
            return messages;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    static SSLContext createTlsContext(Credentials credentials) throws IOException, GeneralSecurityException {
        char[] password = "test".toCharArray();
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("robot", credentials.identity().privateKey(), password, new Certificate[] {
            credentials.identity().certificate()
        });
        store.setCertificateEntry("nodes", credentials.trustRoots().node());
        KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keyManagers.init(store, password);
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(store);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
        return context;
    }
}
