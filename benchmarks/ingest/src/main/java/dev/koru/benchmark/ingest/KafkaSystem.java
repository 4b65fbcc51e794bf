package dev.koru.benchmark.ingest;

import dev.koru.netty.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Three Kafka brokers that fsync each append, and one consumer process. A record is one gateway batch.
 * Kafka runs without TLS, and its producers'
 * compression is not counted, because they stand for the gateways.
 */
final class KafkaSystem implements IngestSystem {
    static final String TOPIC = "reports";

    private static final int BROKER_COUNT = 3;
    private static final String BROKER_PROPERTIES = """
            process.roles=broker,controller
            node.id=%d
            listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
            controller.listener.names=CONTROLLER
            controller.quorum.voters=%s
            log.dirs=%s
            num.network.threads=1
            num.io.threads=1
            """;

    private final Path totalsFile;
    private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();

    KafkaSystem(ServerProcesses processes, Workload workload, String compression, int lingerMillis) throws IOException {

        String servers = startBrokers(processes);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            IngestBenchmark.waitUntil(
                    "all brokers have registered",
                    () -> admin.describeCluster()
                                    .nodes()
                                    .toCompletionStage()
                                    .toCompletableFuture()
                                    .join()
                                    .size()
                            == BROKER_COUNT);
            NewTopic topic = new NewTopic(TOPIC, workload.getPartitionCount(), (short) BROKER_COUNT)
                    .configs(Map.of("min.insync.replicas", "2", "flush.messages", "1"));
            admin.createTopics(List.of(topic))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        }
        totalsFile = processes.getDirectory().resolve("totals");
        KafkaConsumerProcess.writeTotals(totalsFile, new Workload.Totals(0, 0));
        processes.startProcess(
                "consumer",
                KafkaConsumerProcess.class.getName(),
                servers,
                Integer.toString(workload.getPartitionCount()),
                totalsFile.toString());
        for (int gateway = 0; gateway < workload.getGatewayCount(); gateway++) {
            producers.add(new KafkaProducer<>(
                    Map.of(
                            "bootstrap.servers",
                            servers,
                            "acks",
                            "all",
                            "compression.type",
                            compression,
                            "batch.size",
                            512 << 10,
                            "linger.ms",
                            lingerMillis,
                            "buffer.memory",
                            128 << 20),
                    new ByteArraySerializer(),
                    new ByteArraySerializer()));
        }
    }

    @Override
    public Acknowledgements sendBatch(Workload.GatewayBatch batch) {
        CompletableFuture<Object> acknowledgement = new CompletableFuture<>();
        byte[] value = Workload.encodeFrames(batch.frames()).toByteArray();
        producers
                .get(batch.gateway())
                .send(new ProducerRecord<>(TOPIC, batch.partition(), null, value), (metadata, failure) -> {
                    if (failure == null) {
                        acknowledgement.complete(metadata);
                    } else {
                        acknowledgement.completeExceptionally(failure);
                    }
                });
        return new Acknowledgements(acknowledgement, acknowledgement);
    }

    @Override
    public Workload.Totals readTotals() throws IOException {
        return KafkaConsumerProcess.readTotals(totalsFile);
    }

    @Override
    public void close() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
    }

    private static String startBrokers(ServerProcesses processes) throws IOException {
        List<Integer> ports = FreePorts.findBasePorts(BROKER_COUNT);
        String voters = IntStream.range(0, BROKER_COUNT)
                .mapToObj(id -> id + "@127.0.0.1:" + (ports.get(id) + 1))
                .collect(Collectors.joining(","));
        Uuid clusterId = Uuid.randomUuid();
        for (int id = 0; id < BROKER_COUNT; id++) {
            String name = "broker-" + id;
            Path properties = processes.getDirectory().resolve(name + ".properties");
            Files.writeString(
                    properties,
                    BROKER_PROPERTIES.formatted(
                            id,
                            ports.get(id),
                            ports.get(id) + 1,
                            voters,
                            processes.getDirectory().resolve(name)));
            if (processes
                            .startProcess(
                                    name,
                                    "kafka.tools.StorageTool",
                                    "format",
                                    "--cluster-id=" + clusterId,
                                    "--config=" + properties)
                            .onExit()
                            .join()
                            .exitValue()
                    != 0) {
                throw new IOException("formatting failed; see " + processes.getLogFile(name));
            }
            processes.startProcess(name, "kafka.Kafka", properties.toString());
        }
        return ports.stream().map(port -> "127.0.0.1:" + port).collect(Collectors.joining(","));
    }
}
