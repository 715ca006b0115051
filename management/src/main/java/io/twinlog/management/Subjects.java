package io.twinlog.management;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Policies;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Row;
import io.twinlog.client.Transaction;
import io.twinlog.protocol.Storage;
import java.util.List;
import java.util.function.Predicate;

/** What permissions and limits have in common. A confined caller has only its tenant's policy, and those of that tenant's users. */
final class Subjects {
    private Subjects() {}

    static Subject named(Scope scope) {
        return Subject.parse(scope.text("subject"));
    }

    static Subject of(Row policy) {
        return new Subject(policy.getString("subject"));
    }

    static void requireOwn(Scope scope, Transaction tx, Subject subject) {
        String tenant = scope.tenant();
        if (tenant != null && !subject.equals(Subject.tenant(tenant))) {
            String user = subject.asUser().orElseThrow(() -> scope.forbidden("the rules of " + subject.key()));
            var _ = scope.visibleUser(user, tx.get(scope.users().table(), with("name", user)));
        }
    }

    /** The table of policies is made only if it has never existed. */
    static Policies madePolicies(Scope scope) {
        Policies policies = scope.policies();
        if (!scope.has(policies.table())) {
            scope.makingTables(() -> policies.create(scope.db()).join());
        }
        return policies;
    }

    static Pages.Found policies(Scope scope, Predicate<Row> isWanted) {
        Subject only = scope.textOrNull("subject") == null ? null : named(scope);
        return Pages.read(
                scope,
                Policies.scan(scope.policies().table(), only),
                Storage.DISK,
                rows -> isWanted.and(
                        visibleAmong(scope, rows.stream().filter(isWanted).toList())));
    }

    private static Predicate<Row> visibleAmong(Scope scope, List<Row> policies) {
        String tenant = scope.tenant();
        if (tenant == null) {
            return _ -> true;
        }
        Predicate<String> isOwn = scope.visibleAmong(
                policies.stream().flatMap(row -> of(row).asUser().stream()).toList());
        return row -> of(row).equals(Subject.tenant(tenant))
                || of(row).asUser().filter(isOwn).isPresent();
    }
}
