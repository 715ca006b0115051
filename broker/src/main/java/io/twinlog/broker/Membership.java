package io.twinlog.broker;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What decides a user's topics. It serves for rows that no {@link Login} stands for, such as a former or a disabled one. */
public record Membership(
        String user, Set<String> roles, @Nullable String tenant) {
    public static Membership in(Row user) {
        String tenant = Users.tenantIn(user);
        return new Membership(
                user.getString("name"),
                Set.copyOf(Rows.items(Rows.text(user, "roles"))),
                "".equals(tenant) ? null : tenant);
    }

    /** Empty if the user has no row. */
    public static CompletableFuture<Optional<Membership>> read(Broker broker, String user) {
        return broker.db()
                .reads()
                .getAsync(broker.tableOfUsers(), with("name", user))
                .thenApply(row -> row.map(Membership::in));
    }

    /** Those whose policies apply. */
    public Stream<Subject> subjects() {
        return Stream.of(
                        Stream.of(Subject.ALL, Subject.user(user)),
                        roles.stream().map(Subject::role),
                        Stream.ofNullable(tenant).map(Subject::tenant))
                .flatMap(some -> some);
    }

    /** By the present policies, if the user were enabled. */
    public CompletableFuture<Rights> rights(Broker broker, String clientId) {
        Policies policies = new Policies(broker.tables(), warning -> {});
        Steps steps = new Steps();
        List<RowStep> rows = subjects()
                .filter(subject -> Rows.fitsAKey(subject.key()))
                .map(subject -> steps.get(policies.table(), with("subject", subject.key())))
                .toList();
        return broker.db()
                .reads()
                .runAsync(Prepared.once(steps.toProgram()), new Arguments())
                .thenApply(result -> Rights.of(
                        new TopicPattern.Names(user, clientId, tenant),
                        roles,
                        rows.stream().map(row -> policies.read(result.row(row))).toList()));
    }
}
