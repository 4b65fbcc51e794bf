package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.koru.count.PartitionCounter;
import dev.koru.count.proto.CountUpdate;
import dev.koru.count.proto.CounterSnapshot;
import dev.koru.ingest.proto.ComponentSnapshot;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.segment.BlockingWorker;
import dev.koru.protocol.Components;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The counts of each component. All count the same reports, each by the models of its component. Only the counter of "main" keeps
 * the history and the robots' activations.
 */
final class ComponentCounters {
    /** {@code name} is a wire name. */
    record Component(String name, PartitionCounter counter, RobotIncidents robotIncidents) {}

    /** Sorted by name, so "main" is the first. */
    private List<Component> components;

    ComponentCounters(PartitionCounter mainCounter, RobotIncidents mainIncidents) {
        components = new ArrayList<>(List.of(new Component(Components.MAIN, mainCounter, mainIncidents)));
    }

    Component getMain() {
        return components.get(0);
    }

    List<Component> listAll() {
        return components;
    }

    List<Component> listOthers() {
        return components.subList(1, components.size());
    }

    @Nullable
    Component findComponent(String name) {
        for (int index = 0; index < components.size(); index++) {
            if (components.get(index).name().equals(name)) {
                return components.get(index);
            }
        }
        return null;
    }

    void forEachCounter(Consumer<PartitionCounter> action) {
        components.forEach(component -> action.accept(component.counter()));
    }

    void configure(PartitionConfiguration previous, PartitionConfiguration next, long clockMillis) {
        List<Component> configured = new ArrayList<>(List.of(getMain()));
        CounterConfigurer.configureCounter(getMain().counter(), previous, next, true);
        for (String name : next.getComponentsList()) {
            Component component = findComponent(name);
            if (component == null) {
                component = new Component(name, new PartitionCounter(), new RobotIncidents());
                component.counter().raiseVersion(getVersion());
                component.counter().advanceTime(clockMillis);
            }
            CounterConfigurer.configureCounter(component.counter(), previous, next, false);
            configured.add(component);
        }
        components = configured;
    }

    /** See {@link PartitionCounter#getVersion}. */
    long getVersion() {
        long version = 0;
        for (Component component : components) {
            version = Math.max(version, component.counter().getVersion());
        }
        for (Component component : components) {
            component.counter().raiseVersion(version);
        }
        return version;
    }

    /** Returns the updates that {@code updateFactory} creates for all components, as one. */
    CountUpdate createUpdate(Function<PartitionCounter, CountUpdate> updateFactory) {
        CountUpdate.Builder update = updateFactory.apply(getMain().counter()).toBuilder();
        listOthers().forEach(other -> update.putComponentUpdates(other.name(), updateFactory.apply(other.counter())));
        return update.build();
    }

    /** The result returns the state of the components other than "main", on any thread. */
    BlockingWorker.Task<List<ComponentSnapshot>> captureOthers() {
        List<BlockingWorker.Task<ComponentSnapshot>> captures =
                listOthers().stream().map(ComponentCounters::captureComponent).toList();
        return () -> {
            List<ComponentSnapshot> snapshots = new ArrayList<>();
            for (BlockingWorker.Task<ComponentSnapshot> capture : captures) {
                snapshots.add(capture.call());
            }
            return snapshots;
        };
    }

    void restoreOthers(List<ComponentSnapshot> snapshots) throws IOException {
        for (ComponentSnapshot snapshot : snapshots) {
            components.add(new Component(
                    snapshot.getName(),
                    PartitionCounter.fromSnapshot(snapshot.getCounter().toByteArray()),
                    RobotIncidents.readFrom(snapshot.getRobotIncidents().newCodedInput())));
        }
    }

    private static BlockingWorker.Task<ComponentSnapshot> captureComponent(Component component) {
        CounterSnapshot counter = component.counter().createSnapshot();
        RobotIncidents incidents = component.robotIncidents().createCopy();
        return () -> {
            ByteString.Output bytes = ByteString.newOutput();
            CodedOutputStream output = CodedOutputStream.newInstance(bytes);
            incidents.writeTo(output);
            output.flush();
            return ComponentSnapshot.newBuilder()
                    .setName(component.name())
                    .setCounter(counter.toByteString())
                    .setRobotIncidents(bytes.toByteString())
                    .build();
        };
    }
}
