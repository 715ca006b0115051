package io.twinlog.agent;

import io.twinlog.broker.Broker;
import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import io.twinlog.broker.Membership;
import io.twinlog.broker.Policies.TopicList;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says which routing keys a user has. That also depends on other users, whose names and {@code $} topics a key could reach. */
final class RabbitMqTopics {
    /** Without one, the rules that have {@code %c} would not apply. */
    static final String ANY_CLIENT = "any";

    private static final CompletableFuture<Boolean> YES = CompletableFuture.completedFuture(true);
    private static final CompletableFuture<Boolean> NO = CompletableFuture.completedFuture(false);

    private final Broker broker;
    private final Logins logins;
    private final FollowedUsers followed;
    private final DottedNames dottedNames;
    private final KnownValues dollarRules;

    /** The lists in which some permission reaches {@code $} topics by a first wildcard. */
    private final KnownValues firstWildcards;

    private final Set<String> vhosts;

    /**
     * @param vhosts those that tenants share
     * @param onChanged gets each followed user whose rights may be new
     */
    RabbitMqTopics(Broker broker, Set<String> vhosts, Consumer<Login> onChanged) {
        this.logins = broker.logins();
        this.broker = broker;
        this.dottedNames = new DottedNames(broker);
        this.dollarRules = new KnownValues(
                broker::db,
                broker.tableOfPolicies(),
                policy -> Stream.of(TopicList.PUBLISH, TopicList.SUBSCRIBE)
                        .flatMap(list -> list.in(policy).stream())
                        .filter(rule -> rule.startsWith("$")));
        this.firstWildcards = new KnownValues(
                broker::db,
                broker.tableOfPolicies(),
                policy -> Stream.of(TopicList.PUBLISH, TopicList.SUBSCRIBE)
                        .filter(list -> list.in(policy).stream()
                                .anyMatch(rule ->
                                        list == TopicList.PUBLISH ? rule.equals("#") : beginsWithAWildcard(rule)))
                        .map(TopicList::name));
        this.vhosts = vhosts;
        this.followed = new FollowedUsers(
                logins,
                login -> {
                    onChanged.accept(login);
                    var _ = prepareFor(login);
                },
                dottedNames::onShorterName);
    }

    static boolean beginsWithAWildcard(String rule) {
        return rule.startsWith("+") || rule.startsWith("#");
    }

    static boolean hasNoRules(Rights rights) {
        return rights.publish().includeAll() && rights.subscribe().includeAll();
    }

    /** A dot in an ID adds a level here, and so could reach into another client's topics, as a slash would elsewhere. */
    static Rights rightsOf(Login login, @Nullable String client) {
        return login.rightsAs(client == null ? null : asLevels(client));
    }

    private static String asLevels(String client) {
        return client.replace('.', '/');
    }

    /** Empty if the user has no row. */
    CompletableFuture<Optional<Rights>> rightsIfEnabled(FollowedUsers.User user, String client) {
        Rights rights = rightsOf(user.login(), client);
        if (user.login().roles().isPresent()) {
            return CompletableFuture.completedFuture(Optional.of(rights));
        }
        return Membership.read(broker, user.name())
                .thenCompose(found -> found.map(
                                its -> its.rights(broker, asLevels(client)).thenApply(Optional::of))
                        .orElse(CompletableFuture.completedFuture(Optional.empty())));
    }

    /** See {@link DottedNames#takeOverlapped}. */
    List<Subject> takeOverlapped() {
        return dottedNames.takeOverlapped();
    }

    /**
     * For connections that an earlier agent answered. Each is taken to have used all the topics with its user's names.
     *
     * @return whether some of those lie within another's already. If they come to later, {@link #takeOverlapped} says so
     */
    boolean inherit(RabbitMqManagement.Connected connected) {
        FollowedUsers.User user = user(connected.user()).join();
        Rights rights = user.login().rightsAs(ANY_CLIENT);
        return user.login().roles().isPresent()
                && Stream.of(rights.publish(), rights.subscribe())
                        .anyMatch(own -> !allowedTo(user, rights, own, connected.vhost())
                                .join()
                                .equals(own));
    }

    /** It waits only for a user that nobody has asked about. */
    CompletableFuture<FollowedUsers.User> user(String name) {
        return followed.get(name);
    }

    /** With every change that was acknowledged before this call. */
    CompletableFuture<FollowedUsers.User> readAfresh(String name) {
        Login reader = logins.observe(name, () -> {});
        return reader.verdict().thenCompose(_ -> user(name)).whenComplete((_, _) -> logins.end(reader));
    }

    CompletableFuture<Set<String>> dollarRules() {
        return dollarRules.all();
    }

    /** See {@link KnownValues#takeDropped}. */
    Set<String> takeDroppedDollarRules() {
        return dollarRules.takeDropped();
    }

    /** A number that rises whenever a permission names a new {@code $} topic. */
    CompletableFuture<Long> dollarGrowths() {
        return dollarRules.all().thenApply(_ -> dollarRules.growths());
    }

    /** Reads now what later questions will need, since they may come in an outage. */
    CompletableFuture<?> prepareFor(Login login) {
        Rights rights = login.rightsAs(ANY_CLIENT);
        return CompletableFuture.allOf(
                dottedNames.isWithinAnother(rights.tenant()),
                dollarRules.all(),
                rights.publish().allow() == null ? firstWildcards.all() : YES);
    }

    /** Some topics of its rights, without those that lie within another's. In a virtual host of its own, a tenant meets no other. */
    CompletableFuture<Rights.Topics> allowedTo(
            FollowedUsers.User user, Rights rights, Rights.Topics topics, String vhost) {
        return dottedNames.leftTo(user, vhosts.contains(vhost) ? rights.tenant() : null, topics);
    }

    CompletableFuture<Boolean> mayBind(Rights.Topics allowed, String key) {
        return RoutingKeys.include(allowed, key) ? staysWithin(allowed, key) : NO;
    }

    /** Whether a binding gets no {@code $} topic that a permission names only for others. */
    private CompletableFuture<Boolean> staysWithin(Rights.Topics topics, String key) {
        return topics.allow() == null || !RoutingKeys.beginsWithAWildcard(key)
                ? YES
                : dollarRules.all().thenApply(rules -> !RoutingKeys.reachesBeyond(topics, key, rules));
    }

    /** Whether confined users' bindings, or else their publishes, are kept off this {@code $} key. They are judged only by the topics that permissions name. */
    CompletableFuture<Boolean> isShielded(String key, boolean fromBindings) {
        String list = (fromBindings ? TopicList.SUBSCRIBE : TopicList.PUBLISH).name();
        return firstWildcards
                .all()
                .thenCombine(
                        dollarRules.all(),
                        (wildcards, rules) -> !wildcards.contains(list) || RoutingKeys.isNamed(key, rules));
    }
}
