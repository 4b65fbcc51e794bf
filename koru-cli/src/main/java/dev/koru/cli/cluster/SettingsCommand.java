package dev.koru.cli.cluster;

import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteCacheAddress;
import dev.koru.api.cluster.SiteDownloadRate;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.json.Json;
import dev.koru.cli.common.ApiCommand;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "settings", description = "Show the cluster settings, or change those that are given.")
final class SettingsCommand extends ApiCommand {
    private static final Pattern RATE = Pattern.compile("([0-9]+(?:\\.[0-9]+)?)(?:([kMG])bit)?");

    @Option(names = "--grant-ttl-millis", paramLabel = "N", description = "Validity of a grant to switch models.")
    @Nullable
    Integer grantTtlMillis;

    @Option(
            names = "--site-activations-per-second",
            paramLabel = "N",
            description = "0 for no limit. Reverts are never limited.")
    @Nullable
    Integer siteActivationsPerSecond;

    @Option(names = "--site-download-bytes-per-second", paramLabel = "N", description = "0 for no limit.")
    @Nullable
    Long siteDownloadBytesPerSecond;

    @Option(
            names = "--site-download-rate",
            paramLabel = "SITE=RATE",
            description =
                    "One site's own limit, such as osaka=2Mbit or osaka=250000 in bytes per second. SITE= removes it.")
    Map<String, String> siteDownloadRates = new TreeMap<>();

    @Option(names = "--report-retention-days", paramLabel = "N", description = "Older raw reports are deleted.")
    @Nullable
    Integer reportRetentionDays;

    @Option(
            names = "--site-cache",
            paramLabel = "ROBOT_ID=HOST:PORT",
            description = "Announce a cache to the robots of its site. ROBOT_ID= removes it.")
    Map<String, String> siteCaches = new TreeMap<>();

    @Option(
            names = "--dashboard-url",
            paramLabel = "URL",
            description = "The address in webhook links. '' for the leader's own.")
    @Nullable
    String dashboardUrl;

    @Option(
            names = "--node-failure-timeout-seconds",
            paramLabel = "N",
            description = "How long an ingest node may be down before its replicas move. 0 never moves them.")
    @Nullable
    Integer nodeFailureTimeoutSeconds;

    @Override
    protected void execute(KoruClient client) {
        Settings changes = new Settings(
                grantTtlMillis,
                siteActivationsPerSecond,
                siteDownloadBytesPerSecond,
                reportRetentionDays,
                siteCaches.entrySet().stream()
                        .map(cache -> new SiteCacheAddress(cache.getKey(), cache.getValue()))
                        .toList(),
                dashboardUrl,
                nodeFailureTimeoutSeconds,
                siteDownloadRates.entrySet().stream()
                        .map(rate -> new SiteDownloadRate(rate.getKey(), parseRate(rate.getValue())))
                        .toList());
        boolean hasChanges = !changes.equals(new Settings(null, null, null, null));
        output.printResult(
                hasChanges
                        ? client.call(ClusterEndpoints.CHANGE_SETTINGS, changes)
                        : client.call(ClusterEndpoints.GET_SETTINGS),
                settings -> Json.MAPPER
                        .valueToTree(settings)
                        .propertyStream()
                        .map(field -> field.getKey() + ": " + field.getValue())
                        .collect(Collectors.joining("\n")));
    }

    /** Returns bytes per second, or null for the empty string. */
    private static @Nullable Long parseRate(String text) {
        if (text.isEmpty()) {
            return null;
        }
        Matcher rate = RATE.matcher(text);
        Validation.require(
                rate.matches(),
                "a rate must be bytes per second, or end with kbit, Mbit or Gbit, but is " + Validation.quote(text));
        double bytesPerUnit = rate.group(2) == null ? 1 : Math.pow(1000, 1 + "kMG".indexOf(rate.group(2))) / 8;
        return (long) Math.ceil(Double.parseDouble(rate.group(1)) * bytesPerUnit);
    }
}
