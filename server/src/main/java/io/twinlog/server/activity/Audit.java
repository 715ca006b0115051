package io.twinlog.server.activity;

import io.twinlog.client.Twinlog;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.node.watches.AuditResumption;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Problem;
import io.twinlog.server.security.OwnActivity;
import io.twinlog.transactions.state.AuditNote;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the audit trail and adds to it, through a client, for HTTP and the command line alike. */
public record Audit(Twinlog client) {
    public static final int MOST_LINES = 1000;

    private static final Pattern AGE = Pattern.compile("([0-9]{1,6})([smhd])");
    private static final Map<String, Duration> UNITS = Map.of(
            "s", Duration.ofSeconds(1), "m", Duration.ofMinutes(1), "h", Duration.ofHours(1), "d", Duration.ofDays(1));

    /** One page. It may be empty although more follow. */
    public CompletableFuture<AuditReads.Page> read(AuditReads.Query query) {
        ActivityReports.check(query.limit(), MOST_LINES);
        return AuditResumption.read(query, this::readAtSite);
    }

    private CompletableFuture<AuditReads.Page> readAtSite(AuditReads.Query query) {
        Map<String, Object> wish = Map.of(
                "after", query.after().toString(),
                "sinceMillis", query.sinceMillis(),
                "actionsOnly", query.actionsOnly(),
                "credential", query.credential(),
                "table", query.table(),
                "limit", query.limit());
        // The client may be talking to a replica or a starting node, and to another node from one call to the next.
        return ActivityReports.ask(client, AuditActions.READ, wish, AuditReads.Page.class)
                .exceptionallyCompose(error -> lacksTheTrail(error)
                        ? new Operator(client).status().thenCompose(status -> readAtASeat(status, wish, error))
                        : CompletableFuture.failedFuture(error));
    }

    /** Asks the lock manager, or each seat in turn if the node knows of none. */
    private CompletableFuture<AuditReads.Page> readAtASeat(NodeStatus status, Object wish, Throwable refusal) {
        NodeStatus.LockManager manager = status.lockManager();
        List<String> addresses = manager != null
                ? List.of(manager.address())
                : status.seats().stream().map(seat -> seat.address()).toList();
        CompletableFuture<AuditReads.Page> page = CompletableFuture.failedFuture(refusal);
        for (String address : addresses) {
            page = page.exceptionallyCompose(error -> lacksTheTrail(error)
                    ? ActivityReports.ask(client.onNode(address), AuditActions.READ, wish, AuditReads.Page.class)
                    : CompletableFuture.failedFuture(error));
        }
        return page;
    }

    private static boolean lacksTheTrail(Throwable error) {
        return Problem.of(error)
                .map(Problem::message)
                .filter(why -> why.contains(AuditActions.NOT_ON_A_REPLICA) || why.contains(AuditReads.NOT_LOADED))
                .isPresent();
    }

    /**
     * Records what this client's credential says that it has done, and completes once that is on disk. It says false before the upgrade
     * to 0.8.0 is finished. Pass no secret.
     *
     * @param refusal why the action failed, or empty
     */
    public CompletableFuture<AuditActions.Noted> note(String action, String target, String refusal) {
        Map<String, String> wish = Map.of(
                "action",
                AuditNote.cut(action),
                "target",
                AuditNote.cut(target, AuditNote.MOST_TARGET_CHARS),
                "refusal",
                AuditNote.cut(refusal));
        return ActivityReports.ask(client, OwnActivity.NOTE, wish, AuditActions.Noted.class);
    }

    /** Takes an age such as {@code 90m}, or a time with its zone. */
    public static long parseSince(String text, long nowMillis) {
        Matcher age = AGE.matcher(text);
        try {
            return Math.max(
                    0,
                    age.matches()
                            ? nowMillis
                                    - UNITS.getOrDefault(age.group(2), Duration.ZERO)
                                                    .toMillis()
                                            * Long.parseLong(age.group(1))
                            : OffsetDateTime.parse(text).toInstant().toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException neither) {
            throw ErrorCode.BAD_REQUEST.failure(
                    Failure.quote(text)
                            + " is neither an age, such as 90s, 15m, 2h or 7d, nor a time with its zone, such as 2027-01-08T14:30:00Z");
        }
    }
}
