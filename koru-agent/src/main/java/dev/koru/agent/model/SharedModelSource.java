package dev.koru.agent.model;

import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.Cancellable;
import dev.koru.transfer.ModelDownloader;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Lets a robot's components use one store, which deletes a model only if none of them retains it. Confined to the agent's event loop. */
public final class SharedModelSource {
    private record Retention(List<String> digests, List<ModelManifest> releases) {}

    private final ModelSource source;
    private final Map<String, Retention> retentions = new TreeMap<>();
    private final Set<String> awaitedComponents;

    /** Nothing is deleted until each of {@code initialComponents}, which may have stored models, has named those that it retains. */
    public SharedModelSource(ModelSource source, Collection<String> initialComponents) {
        this.source = source;
        awaitedComponents = new HashSet<>(initialComponents);
    }

    public ModelSource openSource(String component) {
        return new ModelSource() {
            @Override
            public Cancellable fetchModel(
                    ModelManifest manifest, List<String> baseDigests, ModelDownloader.Listener listener) {
                return source.fetchModel(manifest, baseDigests, listener);
            }

            @Override
            public void retainModels(List<String> digests, List<ModelManifest> releases) {
                recordRetention(component, new Retention(digests, releases));
            }
        };
    }

    private void recordRetention(String component, Retention retention) {
        retentions.put(component, retention);
        awaitedComponents.remove(component);
        if (awaitedComponents.isEmpty()) {
            source.retainModels(
                    retentions.values().stream()
                            .flatMap(each -> each.digests().stream())
                            .toList(),
                    retentions.values().stream()
                            .flatMap(each -> each.releases().stream())
                            .toList());
        }
    }
}
