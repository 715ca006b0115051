package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.node.activity.AuditEntry;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.server.activity.Audit;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.backup.BackedUpAudit;
import io.twinlog.server.json.Problem;
import io.twinlog.server.json.Records;
import io.twinlog.standby.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Print who changed what, and what was refused, the oldest first. With --json, one entry a line.")
final class AuditCommand extends ClientCommand {
    private static final long POLL_MILLIS = 250;
    private static final long LONGEST_PAUSE_MILLIS = 4000;

    @Option(
            names = "--since",
            paramLabel = "AGE|TIME",
            description = "Such as 15m, 7d or 2027-01-08T14:30:00Z. Default: all, or with --follow from now on.")
    @Nullable
    String since;

    @Option(names = "--after", paramLabel = "VERSION", description = "Go on after the entries of this version.")
    @Nullable
    String after;

    @Option(names = "--follow", description = "Go on printing entries as they come. It waits out an outage.")
    boolean follows;

    @Option(names = "--actions", description = "Only administrative actions and refusals, without other commits.")
    boolean actionsOnly;

    @Option(names = "--credential", paramLabel = "NAME", description = "Only this one's.")
    String credential = "";

    @Option(names = "--table", paramLabel = "TABLE", description = "Only what wrote or changed this table.")
    String table = "";

    @Option(
            names = "--from",
            paramLabel = "DIR",
            description = "Read the commits of a continuous backup. The cluster gives only the tables' names.")
    @Nullable
    Path backup;

    @Option(
            names = "--trim-through",
            paramLabel = "VERSION",
            description =
                    "Print nothing, and delete the lasting entries through this version. It needs the root token.")
    @Nullable
    String trimmedThrough;

    private final TextTable text = new TextTable("TIME", "VERSION", "CREDENTIAL", "ADDRESS", "ACTION", "WHAT");
    private boolean hasReachedCommits;
    private long siteId;
    /** The versions of a fenced site or a standby mean nothing at the other. */
    private Version lastOfPrimary = Version.ZERO;

    @Override
    int run(Twinlog db) throws IOException, InterruptedException {
        if (trimmedThrough != null) {
            return trim(db, Version.parse(trimmedThrough));
        }
        String start = after == null && since == null && follows
                ? patiently(db, () -> new Operator(db).status()).version()
                : after;
        AuditReads.Query query = new AuditReads.Query(
                start == null ? Version.ZERO : Version.parse(start),
                since == null ? 0 : Audit.parseSince(since, System.currentTimeMillis()),
                actionsOnly,
                credential,
                table,
                Audit.MOST_LINES);
        if (backup != null && follows) {
            throw ErrorCode.BAD_REQUEST.failure("--follow reads a cluster, and not a backup");
        } else if (backup != null) {
            BackedUpAudit.read(backup, query, db.tables().schema(), this::show);
            return ExitCodes.OK;
        }
        lastOfPrimary = query.after();
        while (true) {
            AuditReads.Page page = readPage(db, query);
            if (hasChangedSite(db) && !query.after().equals(lastOfPrimary)) {
                query = query.after(lastOfPrimary);
                continue;
            }
            page.entries().forEach(entry -> note(entry.origin()));
            note(page.next());
            show(page.entries());
            if (!actionsOnly && wasOvertaken(query, page)) {
                System.err.println("The change log was cut meanwhile: up to version " + page.commitsAfter()
                        + ", commits may be missing");
            }
            query = query.continued(page);
            if (!page.more() && !follows) {
                return ExitCodes.OK;
            }
            hasReachedCommits = query.after().compareTo(Version.parse(page.commitsAfter())) >= 0;
            Thread.sleep(page.more() ? 0 : POLL_MILLIS);
        }
    }

    private int trim(Twinlog db, Version through) {
        boolean selects = since != null || after != null || !credential.isEmpty() || !table.isEmpty();
        if (selects || follows || actionsOnly || backup != null) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "--trim-through deletes all entries up to its version, so it takes no option that selects some");
        }
        Version last = new Site(db).trimTrail(through).join();
        boolean isEmpty = last.equals(Version.ZERO);
        return report(
                Records.json(new Trimmed(isEmpty ? null : last.toString())),
                isEmpty ? "no lasting entry is that old" : "deleted the lasting entries through version " + last);
    }

    /** @param deletedThrough null if there was nothing to delete */
    public record Trimmed(@Nullable String deletedThrough) {}

    private boolean hasChangedSite(Twinlog db) {
        long before = siteId;
        siteId = db.siteId();
        return before != 0 && before != siteId;
    }

    private void note(@Nullable String version) {
        if (version != null && !Generations.isStandby(Version.parse(version).epoch())) {
            lastOfPrimary = Version.parse(version);
        }
    }

    private boolean wasOvertaken(AuditReads.Query query, AuditReads.Page page) {
        return hasReachedCommits && query.after().compareTo(Version.parse(page.commitsAfter())) < 0;
    }

    private AuditReads.Page readPage(Twinlog db, AuditReads.Query query) throws InterruptedException {
        return patiently(db, () -> new Audit(db).read(query));
    }

    /** Until a node has answered at all, the address may be wrong. */
    private <T> T patiently(Twinlog db, Supplier<CompletableFuture<T>> call) throws InterruptedException {
        for (long pause = POLL_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
            try {
                return call.get().join();
            } catch (RuntimeException error) {
                boolean waits = follows && db.protocolVersion() != 0;
                if (!waits || Problem.of(error).filter(AuditCommand::mayPass).isEmpty()) {
                    throw error;
                }
                Thread.sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause));
            }
        }
    }

    private static boolean mayPass(Problem problem) {
        return problem.code().retryable() || problem.code() == ErrorCode.UNKNOWN_OUTCOME;
    }

    private void show(List<AuditEntry> entries) throws IOException {
        for (AuditEntry entry : entries) {
            if (options.json()) {
                print(Records.json(entry));
            } else {
                text.add(
                        entry.time(),
                        entry.version(),
                        ActivityCommand.orDash(entry.credential()),
                        ActivityCommand.orDash(entry.address()),
                        entry.action() + (entry.count() == 1 ? "" : " ×" + entry.count()),
                        whatOf(entry));
            }
        }
        if (!options.json() && !entries.isEmpty()) {
            out.println(text.take());
        }
        flush();
    }

    private static String whatOf(AuditEntry entry) {
        String written = entry.tables().stream()
                .map(table -> table.dropped()
                        ? table.table() + ": dropped since"
                        : "%s: %d put, %d deleted [%s%s]"
                                .formatted(
                                        table.table(),
                                        table.puts(),
                                        table.deletes(),
                                        String.join("; ", table.keys()),
                                        table.keys().size() < table.puts() + table.deletes() ? "; ..." : ""))
                .collect(Collectors.joining(", "));
        return (entry.target() + written + (entry.refusal().isEmpty() ? "" : " REFUSED: " + entry.refusal())).strip();
    }
}
