package io.twinlog.management;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Policies;
import io.twinlog.broker.Policies.TopicList;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.client.Row;
import io.twinlog.client.Transaction;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import io.twinlog.server.services.Operation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations on the topics that users may publish and subscribe to. */
public final class PermissionOperations {
    /** A broker holds the rules of each connected user, at up to 25 bytes for a character. */
    private static final int MOST_CHARS_FROM_A_TENANT = 16 << 10;

    public enum Effect {
        ALLOW,
        DENY
    }

    public enum Action {
        PUBLISH,
        SUBSCRIBE
    }

    /** Those of one subject. */
    public record Permissions(
            String subject,
            List<String> publish,
            List<String> subscribe,
            List<String> denyPublish,
            List<String> denySubscribe) {
        static Permissions of(Row row) {
            return new Permissions(
                    Subjects.of(row).key(),
                    TopicList.PUBLISH.in(row),
                    TopicList.SUBSCRIBE.in(row),
                    TopicList.DENY_PUBLISH.in(row),
                    TopicList.DENY_SUBSCRIBE.in(row));
        }
    }

    public record Page(List<Permissions> items, @Nullable String next) implements Listing<Permissions> {}

    public record Verdict(boolean publish, boolean subscribe) {}

    public static final Operation<Page> LIST = Endpoint.of("list permissions", "GET /v1/permissions")
            .query("subject")
            .listing(Page.class, PermissionOperations::list);
    public static final Operation<Done> ADD = Endpoint.of("add permission", "POST /v1/permissions")
            .body("subject", "effect", "action", "topics", "force")
            .changing(Done.class, PermissionOperations::add);
    public static final Operation<Done> REMOVE = Endpoint.of("remove permission", "POST /v1/permissions/remove")
            .body("subject", "effect", "action", "topics")
            .changing(Done.class, PermissionOperations::remove);
    public static final Operation<Verdict> CHECK = Endpoint.of("check permission", "GET /v1/permissions/check")
            .query("topic", "user", "client")
            .reading(Verdict.class, PermissionOperations::check);

    static final List<Operation<?>> ALL = List.of(LIST, ADD, REMOVE, CHECK);

    private PermissionOperations() {}

    private record Edit(Subject subject, boolean allows, Set<TopicList> lists, List<String> topics) {
        static Edit in(Scope scope) {
            Input given = scope.arguments();
            boolean allows = given.field("effect").choice(List.of(Effect.values())) == Effect.ALLOW;
            List<Action> both = List.of(Action.values());
            List<Action> actions = given.optional("action", one -> List.of(one.choice(both)), both);
            List<String> topics = given.field("topics").list(Input::text);
            if (topics.isEmpty()) {
                throw given.field("topics").bad("expected at least one");
            }
            return new Edit(
                    Subjects.named(scope),
                    allows,
                    Stream.of(TopicList.values())
                            .filter(list -> list.allows() == allows
                                    && actions.contains(list.isForPublishing() ? Action.PUBLISH : Action.SUBSCRIBE))
                            .collect(Collectors.toSet()),
                    topics);
        }

        void requireWithin(Scope scope, Transaction tx) {
            Subjects.requireOwn(scope, tx, subject);
            Allowance.of(scope, tx).ifPresent(allowance -> allowance.requireTopics(topics));
        }

        /** Those of the subject's topics, once these are added. */
        long charsWith(Optional<Row> policy) {
            return Stream.of(TopicList.values())
                    .flatMap(list -> Stream.concat(
                                    policy.stream().flatMap(row -> list.in(row).stream()),
                                    lists.contains(list) ? topics.stream() : Stream.empty())
                            .distinct())
                    .mapToLong(String::length)
                    .sum();
        }

        boolean keepsAllOpen() {
            return subject.equals(Subject.ALL) && topics.contains("#") && lists.size() == Action.values().length;
        }
    }

    private static Page list(Scope scope) {
        Pages.Found found = Subjects.policies(
                scope,
                row -> Stream.of(TopicList.values())
                        .anyMatch(list -> !list.in(row).isEmpty()));
        return new Page(found.map(Permissions::of), found.next());
    }

    private static Done add(Scope scope) {
        Edit edit = Edit.in(scope);
        List<TopicPattern> patterns =
                edit.topics.stream().map(TopicPattern::parse).toList();
        boolean isForced = scope.arguments().optional("force", Input::bool, false);
        Policies policies = Subjects.madePolicies(scope);
        boolean isConfined = scope.tenant() != null;
        if (edit.allows
                && !isConfined
                && !isForced
                && !edit.keepsAllOpen()
                && !policies.confineAll(scope.db())
                && scope.devices().areAnyConnected()) {
            throw ErrorCode.CONDITION_FAILED.failure(
                    "this first permission would take all other topics from the connected devices."
                            + " Begin with \"permissions allow '#' --all\" and remove that last, or give --force");
        }
        return Done.at(policies.add(scope.db(), edit.subject, edit.lists, patterns, scope.noted(tx -> {
            edit.requireWithin(scope, tx);
            if (edit.allows && isConfined && !policies.confineAll(tx)) {
                throw scope.forbidden("the first permission, which takes all other topics from every tenant's users");
            } else if (isConfined) {
                Failure.checkLimit(
                        edit.charsWith(tx.getForUpdate(policies.table(), with("subject", edit.subject.key()))),
                        MOST_CHARS_FROM_A_TENANT,
                        "characters in the topics of a subject that a tenant adds to");
            }
        })));
    }

    private static Done remove(Scope scope) {
        Edit edit = Edit.in(scope);
        return Done.at(scope.policies()
                .remove(
                        scope.db(),
                        edit.subject,
                        edit.lists,
                        edit.topics,
                        scope.noted(tx -> edit.requireWithin(scope, tx))));
    }

    private static Verdict check(Scope scope) {
        String user = scope.text("user");
        String topic = scope.text("topic");
        Rights rights = scope.policies()
                .rightsOf(scope.db(), user, scope.textOrNull("client"))
                .filter(found -> scope.sees(found.tenant()))
                .orElseThrow(() -> ErrorCode.CONDITION_FAILED.failure(
                        "the user " + Failure.quote(user) + " is disabled, or does not exist"));
        return new Verdict(rights.mayPublish(topic), rights.maySubscribe(topic));
    }
}
