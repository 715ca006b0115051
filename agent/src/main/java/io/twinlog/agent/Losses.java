package io.twinlog.agent;

import io.twinlog.broker.Membership;
import io.twinlog.broker.Policies.TopicList;
import io.twinlog.broker.UserLoss;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Row;
import io.twinlog.client.WatchEvent;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What some changes of the users and the policies have taken away, and so whose connections RabbitMQ must close. */
final class Losses {
    /** Completes once those connections are closed. */
    final CompletableFuture<Boolean> enforced = new CompletableFuture<>();

    /** Any thread may ask about these, and about {@link #isUnknown}. */
    private final Set<String> users = ConcurrentHashMap.newKeySet();

    /** What those whose roles or tenant have changed had before. A new role can have a denial, or confine its users. */
    private final Map<String, Membership> regrouped = new HashMap<>();

    /** They have lost a permission, or got a denial. */
    private final Set<Subject> narrowed = new HashSet<>();

    private final Set<Subject> confined = new HashSet<>();
    /** Whether a first wildcard may now bind {@code $} topics that no permission names. */
    private boolean exposesDollarTopics;

    /** New permissions for {@code $} topics. A first wildcard that would match one is no longer allowed to others. */
    private final Set<String> dollarRules = new HashSet<>();

    private boolean concernsAGroup;
    private volatile boolean isUnknown;

    void noteUser(WatchEvent.Change change) {
        UserLoss.in(change).ifPresent(loss -> users.add(loss.user()));
        Row before = change.oldRow();
        Row after = change.newRow();
        if (before != null && after != null && !Membership.in(before).equals(Membership.in(after))) {
            regrouped.putIfAbsent(before.getString("name"), Membership.in(before));
        }
    }

    void noteEnded(String user) {
        users.add(user);
    }

    void noteNarrowed(Subject subject) {
        narrowed.add(subject);
        concernsAGroup |= subject.asUser().isEmpty();
    }

    void noteDollarRules(Collection<String> rules) {
        dollarRules.addAll(rules);
    }

    /** Whether they take a first wildcard from a user that may subscribe to these. */
    boolean endAWildcardOf(Rights.Topics allowed) {
        return !dollarRules.isEmpty() && RoutingKeys.mayReachBeyond(allowed, dollarRules);
    }

    Optional<Membership> formerMembershipOf(String user) {
        return Optional.ofNullable(regrouped.get(user));
    }

    void notePolicy(WatchEvent.Change change) {
        Subject subject = new Subject(change.row().getString("subject"));
        for (TopicList list : TopicList.values()) {
            List<String> before = topicsIn(change.oldRow(), list);
            List<String> after = topicsIn(change.newRow(), list);
            if ((list.allows() ? onlyIn(before, after) : onlyIn(after, before))
                    .findAny()
                    .isPresent()) {
                noteNarrowed(subject);
            }
            if (list.allows()) {
                onlyIn(after, before).filter(rule -> rule.startsWith("$")).forEach(dollarRules::add);
            }
            exposesDollarTopics |= list.allows() && onlyIn(before, after).anyMatch(rule -> rule.startsWith("$"));
            exposesDollarTopics |=
                    list == TopicList.SUBSCRIBE && onlyIn(after, before).anyMatch(RabbitMqTopics::beginsWithAWildcard);
        }
        if (confines(change.newRow()) && !confines(change.oldRow())) {
            confined.add(subject);
            concernsAGroup |= subject.asUser().isEmpty();
        }
    }

    /** Changes were missed, so anybody may have lost anything. */
    void noteGap() {
        isUnknown = true;
    }

    boolean isEmpty() {
        return users.isEmpty()
                && regrouped.isEmpty()
                && narrowed.isEmpty()
                && confined.isEmpty()
                && dollarRules.isEmpty()
                && !exposesDollarTopics
                && !isUnknown;
    }

    /** Whether they end the user's connections, whatever its rights are now. */
    boolean end(String user) {
        return isUnknown || users.contains(user);
    }

    /** Otherwise they end none of its connections. */
    boolean mayConcern(String user) {
        return end(user)
                || exposesDollarTopics
                || !dollarRules.isEmpty()
                || concernsAGroup
                || regrouped.containsKey(user)
                || narrowed.contains(Subject.user(user))
                || confined.contains(Subject.user(user));
    }

    /**
     * @param rights those that the user has now
     * @param usedDollarTopics whether a connection may have been allowed one while the user was not confined
     */
    boolean end(String user, Rights rights, boolean usedDollarTopics) {
        if (exposesDollarTopics && usedDollarTopics && rights.publish().allow() == null) {
            return true;
        }
        boolean hasAll =
                rights.publish().equals(Rights.Topics.ALL) && rights.subscribe().equals(Rights.Topics.ALL);
        return !hasAll
                && (include(narrowed, user, rights)
                        || (include(confined, user, rights)
                                && (usedDollarTopics || !RabbitMqTopics.hasNoRules(rights))));
    }

    private static boolean include(Set<Subject> subjects, String user, Rights rights) {
        return new Membership(user, rights.roles(), rights.tenant()).subjects().anyMatch(subjects::contains);
    }

    private static Stream<String> onlyIn(List<String> some, List<String> others) {
        return some.stream().filter(rule -> !others.contains(rule));
    }

    private static List<String> topicsIn(@Nullable Row policy, TopicList list) {
        return policy == null ? List.of() : list.in(policy);
    }

    private static boolean confines(@Nullable Row policy) {
        return policy != null
                && (!policy.isNull(TopicList.PUBLISH.column()) || !policy.isNull(TopicList.SUBSCRIBE.column()));
    }
}
