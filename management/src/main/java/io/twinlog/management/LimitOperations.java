package io.twinlog.management;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Policies;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Scan;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.services.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operations on how many devices a user or a tenant may connect. */
public final class LimitOperations {
    private static final Duration LONGEST_SEARCH = Duration.ofSeconds(2);

    /** @param connections those that count towards it */
    public record Limit(String subject, long limit, long connections) {}

    public record Page(List<Limit> items, @Nullable String next) implements Listing<Limit> {}

    public static final Operation<Page> LIST =
            Endpoint.of("list limits", "GET /v1/limits").query("subject").listing(Page.class, LimitOperations::list);
    public static final Operation<Done> SET = Endpoint.of("set limit", "PUT /v1/limits/{subject}")
            .body("limit")
            .changing(
                    Done.class,
                    scope -> set(scope, scope.arguments().field("limit").integer(0, Long.MAX_VALUE)));
    public static final Operation<Done> REMOVE =
            Endpoint.of("remove limit", "DELETE /v1/limits/{subject}").changing(Done.class, scope -> set(scope, null));

    static final List<Operation<?>> ALL = List.of(LIST, SET, REMOVE);

    private LimitOperations() {}

    private static Page list(Scope scope) {
        Pages.Found found = Subjects.policies(scope, row -> !row.isNull(Policies.MAX_CONNECTIONS));
        Map<Subject, Long> counts = scope.devices().countsOf(found.map(Subjects::of));
        return new Page(
                found.map(row -> new Limit(
                        Subjects.of(row).key(),
                        row.getLong(Policies.MAX_CONNECTIONS),
                        counts.getOrDefault(Subjects.of(row), 0L))),
                found.next());
    }

    private static Done set(Scope scope, @Nullable Long most) {
        Subject subject = Subjects.named(scope);
        if (subject.asUser().isEmpty() && subject.asTenant().isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "only a user or a tenant has a limit, not " + Failure.quote(subject.key()));
        } else if (scope.tenant() != null && subject.asTenant().isPresent()) {
            throw scope.forbidden("the limit of a tenant");
        }
        Policies policies = Subjects.madePolicies(scope);
        String warning = most == null ? null : doubtAbout(scope, subject);
        return Done.at(
                policies.limit(scope.db(), subject, most, scope.noted(tx -> Subjects.requireOwn(scope, tx, subject))),
                warning);
    }

    /** A limit may be set before its users are added, so a misspelled name is no error. A caller that may not read users gets no word. */
    private static @Nullable String doubtAbout(Scope scope, Subject subject) {
        String user = subject.asUser().orElse(null);
        String tenant = subject.asTenant().orElse("");
        String nobody = (user != null
                        ? "there is no user " + Failure.quote(user)
                        : "no user has the tenant " + Failure.quote(tenant))
                + ", so this limit holds nobody yet";
        try {
            if (user != null) {
                return scope.db()
                                .reads()
                                .get(scope.users().table(), with("name", user))
                                .isPresent()
                        ? null
                        : nobody;
            }
            Scan members =
                    Scan.of(scope.users().table()).where(with("tenant", tenant)).limit(1);
            for (long end = System.nanoTime() + LONGEST_SEARCH.toNanos(); System.nanoTime() - end < 0; ) {
                var page = scope.db().reads().scan(members);
                if (!page.rows().isEmpty() || !page.more()) {
                    return page.rows().isEmpty() ? nobody : null;
                }
                members = page.next(members);
            }
            return "no user of the tenant " + Failure.quote(tenant) + " was found in " + LONGEST_SEARCH.toSeconds()
                    + " s. To search them all: twinlog users list --tenant";
        } catch (TwinlogException failure) {
            return switch (failure.code()) {
                case NO_SUCH_TABLE, NO_SUCH_COLUMN -> nobody;
                case FORBIDDEN -> null;
                default -> throw failure;
            };
        }
    }
}
