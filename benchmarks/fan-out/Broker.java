import io.netty.channel.Channel;
import java.io.IOException;

/** A server process that sends one message to all of its clients. */
interface Broker {
    Process getProcess();

    int getPort();

    /** Returns true if the server greets each client in plain text before the TLS handshake. */
    boolean sendsGreeting();

    /** Returns the first bytes that a client sends after its handshake. */
    byte[] createSubscription();

    /** Returns the bytes that a client sends in its {@code sequence}th second. */
    byte[] createFrame(long sequence);

    /** Makes the next {@link #sendOrder} reach every client. It takes effect within three seconds. */
    void prepareOrder();

    /** {@code publisher} is a client's connection. */
    void sendOrder(Channel publisher) throws IOException;
}
