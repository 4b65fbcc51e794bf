package dev.koru.cli.site;

import dev.koru.agent.command.SiteRevertCommand;
import dev.koru.agent.command.SiteRunCommand;
import dev.koru.agent.command.SiteStatusCommand;
import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteCacheAddress;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.cli.common.ApiCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru site} command group. Only {@code trust} and {@code revoke} need the cluster. */
@Command(
        name = "site",
        description = "Run, register and use a site node.",
        subcommands = {
            SiteRunCommand.class,
            SiteStatusCommand.class,
            SiteRevertCommand.class,
            SiteCommand.Trust.class,
            SiteCommand.Revoke.class
        })
public final class SiteCommand {
    private SiteCommand() {}

    /** Saves the key of a cache, with {@code address} or else with its present one. */
    private static SiteCacheAddress saveKey(
            KoruClient client, String robotId, @Nullable String address, String keyDigest) {
        String savedAddress = address != null
                ? address
                : client.call(ClusterEndpoints.GET_SETTINGS).siteCaches().stream()
                        .filter(cache -> cache.robotId().equals(robotId))
                        .map(SiteCacheAddress::address)
                        .findAny()
                        .orElseThrow(() -> ApiException.notFound(Validation.quote(robotId)
                                + " is no site cache or site node" + (keyDigest.isEmpty() ? "" : "; pass --address")));
        SiteCacheAddress change = new SiteCacheAddress(robotId, savedAddress, keyDigest);
        client.call(
                ClusterEndpoints.CHANGE_SETTINGS, new Settings(null, null, null, null, List.of(change), null, null));
        return change;
    }

    @Command(
            name = "trust",
            description = "Let a site node's key hold the robots of its site. It replaces the node's previous key.")
    static final class Trust extends ApiCommand {
        @Parameters(index = "0", paramLabel = "ROBOT_ID", description = "The id under which the node is enrolled.")
        String robotId;

        @Parameters(index = "1", paramLabel = "KEY", description = "The key that 'koru site status' shows on the node.")
        String keyDigest;

        @Option(
                names = "--address",
                paramLabel = "HOST:BASE_PORT",
                description = "Where robots reach the node (default: that of its site cache).")
        @Nullable
        String address;

        @Override
        protected void execute(KoruClient client) {
            Validation.requireDigest("KEY", keyDigest);
            Validation.require(address == null || !address.isEmpty(), "--address is empty, expected HOST:BASE_PORT");
            output.printResult(
                    saveKey(client, robotId, address, keyDigest),
                    node -> "Site node " + node.robotId() + " at " + node.address()
                            + " may hold the robots of its site.");
        }
    }

    @Command(name = "revoke", description = "Revoke a site node's key. It remains a site cache.")
    static final class Revoke extends ApiCommand {
        @Parameters(paramLabel = "ROBOT_ID", description = "The id under which the node is enrolled.")
        String robotId;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    saveKey(client, robotId, null, ""),
                    node -> "Revoked the key of " + node.robotId()
                            + ". Each robot refuses it from its next contact with a gateway, and keeps the holds that it has.");
        }
    }
}
