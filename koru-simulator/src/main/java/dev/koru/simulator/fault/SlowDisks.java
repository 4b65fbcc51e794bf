package dev.koru.simulator.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.objectweb.asm.ClassReader;

/** Controls the {@link SyncDelayAgent} of each node. Of overlapping delays, the longest applies. Thread-safe. */
final class SlowDisks {
    private final Path directory;
    private final Path agentJar;
    private final Map<String, List<Duration>> delaysByNode = new HashMap<>();

    /** Writes the agent's manifest and the control files to {@code directory}. */
    SlowDisks(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory).toAbsolutePath();
        agentJar = this.directory.resolve("agent.jar");
        Manifest manifest = new Manifest();
        Attributes attributes = manifest.getMainAttributes();
        attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.put(
                Attributes.Name.CLASS_PATH, locateClass(SyncDelayAgent.class) + " " + locateClass(ClassReader.class));
        attributes.putValue("Premain-Class", SyncDelayAgent.class.getName());
        new JarOutputStream(Files.newOutputStream(agentJar), manifest).close();
    }

    /** Returns the environment variables that load the agent into a node's JVM. */
    synchronized Map<String, String> createEnvironment(String nodeName) throws IOException {
        return Map.of("JDK_JAVA_OPTIONS", "\"-javaagent:%s=%s\"".formatted(agentJar, writeControlFile(nodeName)));
    }

    synchronized Undo addDelay(String nodeName, Duration delay) throws IOException {
        getDelays(nodeName).add(delay);
        writeControlFile(nodeName);
        return () -> removeDelay(nodeName, delay);
    }

    private synchronized void removeDelay(String nodeName, Duration delay) throws IOException {
        getDelays(nodeName).remove(delay);
        writeControlFile(nodeName);
    }

    private List<Duration> getDelays(String nodeName) {
        return delaysByNode.computeIfAbsent(nodeName, absent -> new ArrayList<>(List.of(Duration.ZERO)));
    }

    private Path writeControlFile(String nodeName) throws IOException {
        Path temporary = Files.writeString(
                directory.resolve("next"),
                Long.toString(Collections.max(getDelays(nodeName)).toMillis()));
        return Files.move(temporary, directory.resolve(nodeName + ".delay"), StandardCopyOption.ATOMIC_MOVE);
    }

    private static String locateClass(Class<?> type) {
        return type.getProtectionDomain().getCodeSource().getLocation().toString();
    }
}
