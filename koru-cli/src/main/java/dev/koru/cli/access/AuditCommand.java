package dev.koru.cli.access;

import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.AccessEndpoints;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.TextTable;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code koru audit} command. */
@Command(name = "audit", description = "Show who changed what.")
public final class AuditCommand extends ApiCommand {
    @Option(names = "--after", paramLabel = "SEQUENCE", description = "Only entries after this sequence number.")
    long afterSequence;

    @Option(names = "--limit", paramLabel = "N", description = "At most N entries.")
    @Nullable
    Integer limit;

    @Option(names = "--newest-first", description = "Start with the newest entry instead of the oldest.")
    boolean newestFirst;

    @Option(names = "--from", paramLabel = "TIME", description = "Only entries at or after this ISO 8601 time.")
    @Nullable
    Instant from;

    @Option(names = "--to", paramLabel = "TIME", description = "Only entries before this time.")
    @Nullable
    Instant to;

    @Option(names = "--actor", paramLabel = "NAME", description = "Only this token, or 'gate'.")
    @Nullable
    String actor;

    @Option(
            names = "--action",
            paramLabel = "ACTION",
            description = "Only this action or subject, such as rollout.approve or token.")
    @Nullable
    String action;

    @Option(names = "--target", paramLabel = "NAME", description = "Only this rollout, model, robot or other object.")
    @Nullable
    String target;

    @Override
    protected void execute(KoruClient client) {
        TextTable<AuditEntry> table = new TextTable<AuditEntry>()
                .addColumn("SEQUENCE", AuditEntry::sequence)
                .addColumn("TIME", AuditEntry::savedAt)
                .addColumn("ACTOR", AuditEntry::actor)
                .addColumn("ACTION", AuditEntry::action)
                .addColumn("TARGET", AuditEntry::targetName)
                .addColumn("DETAIL", AuditEntry::detail);
        output.printResult(
                client.call(
                        AccessEndpoints.LIST_AUDIT_ENTRIES,
                        new AuditQuery(afterSequence, limit, from, to, actor, action, target, null, newestFirst)),
                table::formatItems);
    }
}
