package io.twinlog.management;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.ClientIdPattern;
import io.twinlog.broker.Rows;
import io.twinlog.broker.Tenants;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.client.Row;
import io.twinlog.client.Transaction;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What a tenant's own credentials may give its users. Names, roles, client IDs and topics are common to all tenants, so with any of them
 * one tenant could reach another's sessions or messages. It has none until an operator says which.
 *
 * @param names patterns, as for client IDs
 */
public record Allowance(
        String tenant, List<String> names, List<String> roles, List<String> clientIds, List<String> topics) {
    static Allowance of(Row row) {
        return new Allowance(
                row.getString("tenant"),
                Rows.items(row, "names"),
                Rows.items(row, "roles"),
                Rows.items(row, "clientIds"),
                Rows.items(row, "topics"));
    }

    /** Empty if the caller is not confined. */
    static Optional<Allowance> of(Scope scope, Transaction tx) {
        return Optional.ofNullable(scope.tenant())
                .map(tenant -> tx.get(Tenants.definition(scope.tables()).name(), with("tenant", tenant))
                        .map(Allowance::of)
                        .orElse(new Allowance(tenant, List.of(), List.of(), List.of(), List.of())));
    }

    void requireName(String name) {
        require(List.of(name), given -> matchesAny(names, given), "the name", "--names");
    }

    void requireRoles(Collection<String> given) {
        require(given, roles::contains, "the role", "--roles");
    }

    /** A star in the text is matched only by a star of the allowance, so every ID of the pattern is too. */
    void requireClientIds(Collection<String> patterns) {
        require(patterns, given -> matchesAny(clientIds, given), "the client IDs", "--client-ids");
    }

    void requireTopics(Collection<String> patterns) {
        require(patterns, this::covers, "the topic", "--topics");
    }

    boolean covers(String pattern) {
        try {
            TopicPattern given = TopicPattern.parse(pattern);
            return topics.stream().anyMatch(own -> given.isWithin(TopicPattern.parse(own), tenant));
        } catch (IllegalArgumentException unreadable) {
            return false;
        }
    }

    private static boolean matchesAny(List<String> patterns, String text) {
        return patterns.stream()
                .anyMatch(pattern -> ClientIdPattern.parse(pattern).matches(text));
    }

    private void require(Collection<String> given, Predicate<String> isAllowed, String what, String option) {
        for (String text : given) {
            if (!isAllowed.test(text)) {
                throw ErrorCode.FORBIDDEN.failure(
                        "the tenant " + Failure.quote(tenant) + " has no say over " + what + " " + Failure.quote(text)
                                + ". An operator can change that with: twinlog tenants set " + option);
            }
        }
    }
}
