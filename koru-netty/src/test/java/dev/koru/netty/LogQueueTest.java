package dev.koru.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.SynchronousQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LogQueueTest {
    @Test
    void dropsAndCountsWhatAStalledReaderDoesNotTake() throws InterruptedException {
        BlockingQueue<String> pipe = new SynchronousQueue<>();
        OutputStream target = new ByteArrayOutputStream() {
            @Override
            public void flush() throws IOException {
                try {
                    pipe.put(toString(UTF_8));
                } catch (InterruptedException e) {
                    throw new IOException(e);
                }
                reset();
            }
        };
        PrintStream log = new PrintStream(LogQueue.startQueue(new PrintStream(target, false, UTF_8)), true, UTF_8);

        log.print("first");
        log.write(new byte[LogQueue.CAPACITY_BYTES], 0, LogQueue.CAPACITY_BYTES);
        log.print("last");

        assertThat(pipe.take()).isEqualTo("first");
        assertThat(pipe.take()).contains("Dropped " + (LogQueue.CAPACITY_BYTES + 4) + " bytes");
        log.print("next");
        assertThat(pipe.take()).isEqualTo("next");
    }
}
