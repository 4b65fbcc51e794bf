package dev.koru.agent.daemon;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.koru.agent.AgentConfig;
import dev.koru.agent.local.Hooks;
import dev.koru.api.Validation;
import dev.koru.protocol.Components;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code agent.yaml}. Relative paths are resolved against the agent directory.
 *
 * @param gateways {@code HOST:BASE_PORT} of each gateway
 * @param apiEndpoints the controllers that renew the certificate
 * @param installedModel the file of the model that the robot runs until its cohort has a known-good one
 * @param components by name, the settings of the components other than the main one. One without settings needs no entry
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record DaemonConfig(
        List<String> gateways,
        List<URI> apiEndpoints,
        @Nullable String installedModel,
        @Nullable Integer spoolCapacityMib,
        @Nullable Integer revertTimeoutSeconds,
        @Nullable Integer loadTimeoutSeconds,
        @Nullable Integer hangTimeoutSeconds,
        @Nullable Boolean keepPreviousModelLoaded,
        @Nullable Boolean discoverNodes,

        @Nullable SiteCacheAddress siteCache,
        @Nullable Hooks hooks,
        @Nullable Map<String, ComponentConfig> components) {
    private static final int DEFAULT_LOAD_TIMEOUT_SECONDS = 600;

    /** Where the site's cache listens, and the robot id in its certificate. */
    public record SiteCacheAddress(String robotId, String address) {
        public SiteCacheAddress {
            Validation.require(!robotId.isEmpty(), "robot_id is empty");
            parseAddress(robotId, address);
        }
    }

    /** The fields of the same names, for one component. Without hooks, it has the main component's {@code safe_stop}. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record ComponentConfig(
            @Nullable String installedModel, @Nullable Hooks hooks) {
        public ComponentConfig {
            checkHooks(hooks, installedModel);
        }
    }

    public DaemonConfig {
        Validation.require(!gateways.isEmpty(), "gateways is empty, expected at least one HOST:BASE_PORT");
        gateways.forEach(gateway -> parseAddress("", gateway));
        // The spool is held in memory as well as on disk.
        Validation.requireRange(
                "spool_capacity_mib (at most a third of the heap)",
                spoolCapacityMib,
                1,
                (Runtime.getRuntime().maxMemory() / 3) >> 20);
        Validation.requireRange("revert_timeout_seconds", revertTimeoutSeconds, 1, 3600);
        Validation.requireRange("load_timeout_seconds", loadTimeoutSeconds, 1, 86_400);
        Validation.requireRange("hang_timeout_seconds", hangTimeoutSeconds, 10, 3600);
        checkHooks(hooks, installedModel);
        if (components != null) {
            Validation.requireRange("the number of components", components.size(), 0, Components.MAX_COUNT - 1);
            components.forEach(DaemonConfig::checkComponent);
        }
    }

    private static void checkHooks(@Nullable Hooks hooks, @Nullable String installedModel) {
        Validation.require(
                hooks == null || hooks.activate().isEmpty() || installedModel != null,
                "the activate hook requires installed_model, which is the first revert target");
    }

    private static void checkComponent(String name, @Nullable ComponentConfig component) {
        Validation.require(
                Components.isValidName(name),
                "the component " + Validation.quote(name) + " must have " + Components.NAME_RULE);
        Validation.require(
                !name.equals(Components.MAIN_DISPLAY_NAME),
                "components has the entry main, whose installed_model and hooks belong at the top level");
        Validation.require(component != null, "the component " + name + " is empty, expected installed_model or hooks");
    }

    /** Creates a configuration whose other fields have their defaults. */
    public static DaemonConfig createDefault(
            List<String> gateways, List<URI> apiEndpoints, @Nullable String installedModel) {
        return new DaemonConfig(
                gateways, apiEndpoints, installedModel, null, null, null, null, null, null, null, null, null);
    }

    /** Parses {@code HOST:BASE_PORT}. {@code name} is the required certificate name, or empty for any. */
    public static NodeAddress parseAddress(String name, String address) {
        int separatorIndex = address.lastIndexOf(':');
        String port = address.substring(separatorIndex + 1);
        Validation.require(
                separatorIndex > 0 && port.matches("[0-9]{1,5}"),
                "address " + Validation.quote(address) + " is malformed, expected HOST:BASE_PORT");
        Validation.requireRange("the base port", Integer.valueOf(port), 1, 65_536 - Port.COUNT);
        return new NodeAddress(name, address.substring(0, separatorIndex), Integer.parseInt(port));
    }

    List<NodeAddress> parseGateways() {
        return gateways.stream().map(gateway -> parseAddress("", gateway)).toList();
    }

    boolean discoversNodes() {
        return Objects.requireNonNullElse(discoverNodes, true);
    }

    boolean keepsPreviousModelLoaded() {
        return Objects.requireNonNullElse(keepPreviousModelLoaded, true);
    }

    /** Returns the configured components, including the main one, by wire name. */
    Map<String, ComponentConfig> collectComponents() {
        Map<String, ComponentConfig> collected = new TreeMap<>(Objects.requireNonNullElse(components, Map.of()));
        collected.put(Components.MAIN, new ComponentConfig(installedModel, hooks));
        return collected;
    }

    Optional<String> findInstalledModel(String component) {
        return Optional.ofNullable(collectComponents().get(component)).map(ComponentConfig::installedModel);
    }

    Hooks resolveHooks(String component) {
        return Optional.ofNullable(collectComponents().get(component))
                .map(ComponentConfig::hooks)
                .orElse(Objects.requireNonNullElse(hooks, Hooks.NONE).keepOnlySafeStop());
    }

    Duration resolveLoadTimeout() {
        return Duration.ofSeconds(Objects.requireNonNullElse(loadTimeoutSeconds, DEFAULT_LOAD_TIMEOUT_SECONDS));
    }

    AgentConfig toAgentConfig(Map<String, String> installedDigests) {
        return new AgentConfig(
                parseGateways(),
                installedDigests,
                spoolCapacityMib == null ? AgentConfig.DEFAULT_SPOOL_CAPACITY_BYTES : (long) spoolCapacityMib << 20,
                revertTimeoutSeconds == null
                        ? AgentConfig.DEFAULT_REVERT_TIMEOUT
                        : Duration.ofSeconds(revertTimeoutSeconds));
    }
}
