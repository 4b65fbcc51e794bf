package dev.koru.cli.access;

import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.PolicyEndpoints;
import dev.koru.api.json.Yaml;
import dev.koru.api.policy.Policy;
import dev.koru.cli.common.ApiCommand;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code koru policy} command group. */
@Command(
        name = "policy",
        description = "Show and set the rules that rollouts must follow.",
        subcommands = {PolicyCommand.Show.class, PolicyCommand.SetPolicy.class})
public final class PolicyCommand {
    @Command(name = "show", description = "Print the policy as YAML.")
    static final class Show extends ApiCommand {
        @Override
        protected void execute(KoruClient client) throws IOException {
            Policy policy = client.call(PolicyEndpoints.GET_POLICY);
            String yaml = Yaml.MAPPER.writeValueAsString(policy);
            output.printResult(policy, result -> yaml);
        }
    }

    @Command(name = "set", description = "Replace the policy. An omitted field gets its default.")
    static final class SetPolicy extends ApiCommand {
        @Parameters(paramLabel = "FILE", description = "The policy, in YAML.")
        Path file;

        @Override
        protected void execute(KoruClient client) throws IOException {
            output.printResult(
                    client.call(PolicyEndpoints.SET_POLICY, Yaml.readRequest(file, Policy.class)),
                    policy -> "Saved the policy.");
        }
    }
}
