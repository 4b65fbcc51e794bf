package dev.koru.cli;

import dev.koru.api.client.ClientProfile;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.json.Json;
import dev.koru.api.json.Yaml;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;

/**
 * Initializes the TLS and Jackson classes on two threads while the main thread builds the parser. These three steps are
 * most of the run time of a short command (journal/response-times.md). It opens no file or socket.
 */
final class ClientPreloader {
    private ClientPreloader() {}

    /** {@code supplier} must use neither library: two threads that initialize mutually dependent classes can deadlock. */
    static <T> T callWhilePreloading(Supplier<T> supplier) throws InterruptedException, ExecutionException {
        List<FutureTask<?>> tasks = List.of(
                new FutureTask<>(ClientPreloader::createClientHello), new FutureTask<>(ClientPreloader::createReaders));
        tasks.forEach(task -> new Thread(task, "preloader").start());
        T result = supplier.get();
        for (FutureTask<?> task : tasks) {
            task.get();
        }
        return result;
    }

    private static Object createClientHello() throws GeneralSecurityException, IOException {
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(new KeyManager[0], new TrustManager[0], null);
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(true);
        return engine.wrap(
                ByteBuffer.allocate(0), ByteBuffer.allocate(engine.getSession().getPacketBufferSize()));
    }

    private static Object createReaders() throws IOException {
        Yaml.MAPPER.readValue("{ca_certificate_file: a, token_file: b}", ClientProfile.class);
        return Json.MAPPER.readerFor(RolloutEndpoints.GET_ROLLOUT.getResponseType());
    }
}
