package io.twinlog.agent;

import io.twinlog.broker.Broker;
import io.twinlog.broker.LastUsers;
import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import io.twinlog.broker.Policies.TopicList;
import io.twinlog.broker.Users;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.TopicFilter;
import io.twinlog.protocol.Failure;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers RabbitMQ's four questions. Only a login waits for Twinlog: the rights of users that were asked about are kept current. */
public final class RabbitMqRules {
    private static final String ALLOW = "allow";
    private static final String DENY = "deny";

    private static final String SUBSCRIPTIONS = "mqtt-subscription-";
    private static final String WILLS = "mqtt-will-";
    private static final String EXCHANGE_OF_DELAYED_WILLS = "amq.default";
    private static final CompletableFuture<Boolean> YES = CompletableFuture.completedFuture(true);
    private static final CompletableFuture<Boolean> NO = CompletableFuture.completedFuture(false);

    /** RabbitMQ never frees the name of a tag, so it gets only the roles that mean something to it. */
    private static final List<String> TAGS =
            List.of("administrator", "monitoring", "policymaker", "management", "impersonator");

    private final Broker broker;
    private final Logins logins;
    private final FollowedUsers followed;
    private final LastUsers lastUsers;
    private final KnownValues tenants;
    private final KnownValues dollarRules;
    private final Set<String> vhosts;
    private final String exchange;

    /**
     * @param vhosts those that every user may use. Each may also use the one that has its tenant's name
     * @param exchange the one whose routing keys are topics
     */
    public RabbitMqRules(Broker broker, Set<String> vhosts, String exchange) {
        this.broker = broker;
        this.logins = broker.logins();
        this.lastUsers = new LastUsers(broker);
        this.tenants =
                new KnownValues(broker::db, broker.tableOfUsers(), user -> Stream.ofNullable(Users.tenantIn(user)));
        this.dollarRules = new KnownValues(
                broker::db,
                broker.tableOfPolicies(),
                policy -> Stream.of(TopicList.PUBLISH, TopicList.SUBSCRIBE)
                        .flatMap(list -> list.in(policy).stream())
                        .filter(rule -> rule.startsWith("$")));
        this.vhosts = vhosts;
        this.exchange = exchange;
        this.followed = new FollowedUsers(logins, login -> {
            var _ = prepareFor(login);
        });
    }

    CompletableFuture<String> user(Form form) {
        String user = form.text("username");
        if (!form.has("password") || !form.isText("username") || !form.isText("client_id")) {
            return CompletableFuture.completedFuture(DENY);
        }
        Login login = logins.open(user, form.bytes("password"), form.optional("client_id"), () -> {});
        return login.verdict()
                .thenCompose(verdict -> verdict != Login.Verdict.ACCEPTED
                        ? NO
                        : CompletableFuture.allOf(followed.get(user), prepareFor(login))
                                .thenCompose(_ -> claimId(form, login)))
                .thenApply(passes -> !passes
                        ? DENY
                        : Stream.concat(
                                        Stream.of(ALLOW),
                                        TAGS.stream().filter(login.rights().roles()::contains))
                                .collect(Collectors.joining(" ")))
                .whenComplete((_, error) -> {
                    logins.end(login);
                    if (error != null) {
                        broker.noteUnavailable(error);
                    }
                });
    }

    /** Reads now what later questions will need, since they may come in an outage. */
    private CompletableFuture<?> prepareFor(Login login) {
        Rights rights = login.rightsAs("any");
        boolean hasFirstWildcard = Stream.of(rights.publish(), rights.subscribe())
                .flatMap(topics -> Stream.ofNullable(topics.allow()))
                .flatMap(List::stream)
                .anyMatch(rule -> RoutingKeys.beginsWithAWildcard(rule.levels().getFirst()));
        return CompletableFuture.allOf(isWithinAnother(rights.tenant()), hasFirstWildcard ? dollarRules.all() : YES);
    }

    /** RabbitMQ gives an ID's session, with its subscriptions and messages, to whoever has the ID. */
    private CompletableFuture<Boolean> claimId(Form form, Login login) {
        String client = form.optional("client_id");
        String vhost = form.optional("vhost");
        if (client == null || vhost == null || !mayEnter(login.rights(), vhost)) {
            return YES;
        }
        LastUsers.Use use = useOf(client, form, rightsOf(login, client));
        return lastUsers
                .claim(use, last -> login.claimant().isEntitled() ? YES : mayFollow(last, use))
                .thenApply(isClaimed -> {
                    if (!isClaimed) {
                        broker.noteUnavailable(new IllegalStateException("the client ID " + Failure.quote(client)
                                + " has been used with other topics. Give its new user a pattern for it"));
                    }
                    return isClaimed;
                });
    }

    private static LastUsers.Use useOf(String client, Form form, Rights rights) {
        return new LastUsers.Use(client, form.text("vhost"), form.text("username"), rights.subscribe());
    }

    /** It needs all that the session may have, and no more than the last user, who could otherwise not have the ID back. */
    private CompletableFuture<Boolean> mayFollow(LastUsers.Last last, LastUsers.Use use) {
        Rights.Topics own = use.topics();
        if (!last.topics().areWithin(own)) {
            return NO;
        }
        return followed.get(last.user()).thenApply(user -> {
            if (user.login().roles().isEmpty()) {
                return own.equals(Rights.Topics.ALL) || last.topics().cover(own);
            }
            Rights.Topics others = rightsOf(user.login(), use.client()).subscribe();
            return own.cover(others) && others.cover(own);
        });
    }

    CompletableFuture<String> vhost(Form form) {
        return judge(form, form.optional("client_id"), (_, _) -> YES);
    }

    /** A user with rules for topics gets only what MQTT needs, since any other queue or exchange would be a way round them. */
    CompletableFuture<String> resource(Form form) {
        String client = form.optional("client_id");
        String name = form.text("name");
        String permission = form.text("permission");
        boolean isQueue = form.text("resource").equals("queue");
        return judge(
                form,
                client,
                (_, rights) -> isQueue
                        ? mayUseQueue(rights, client, name)
                        : CompletableFuture.completedFuture(mayUseExchange(rights, client, name, permission)));
    }

    private CompletableFuture<Boolean> mayUseQueue(Rights rights, @Nullable String client, String name) {
        if (client != null && queuesOf(client).contains(name)) {
            return YES;
        } else if (!hasNoRules(rights)) {
            return NO;
        }
        return name.startsWith(SUBSCRIPTIONS) || name.startsWith(WILLS) ? staysWithin(rights.subscribe(), "#") : YES;
    }

    private boolean mayUseExchange(Rights rights, @Nullable String client, String name, String permission) {
        return hasNoRules(rights)
                || switch (permission) {
                    case "read" -> name.equals(exchange);
                    // Only MQTT has a client ID. Other protocols can add keys in the header CC, which RabbitMQ
                    // before 4.1 never asks about.
                    case "write" ->
                        client == null
                                ? name.equals(exchange) && rights.publish().includeAll()
                                : name.equals(exchange) || name.equals(EXCHANGE_OF_DELAYED_WILLS);
                    default -> false;
                };
    }

    CompletableFuture<String> topic(Form form) {
        String key = form.text("routing_key");
        String client = form.optional("variable_map.client_id");
        boolean publishes = form.text("permission").equals("write");
        boolean isTopic = form.text("name").equals(exchange);
        return judge(form, client, (user, rights) -> {
            if (client != null && !publishes) {
                lastUsers.noteSubscription(useOf(client, form, rights));
            }
            return !isTopic && hasNoRules(rights)
                    ? YES
                    : namesWithinOthers(form, user, rights).thenCompose(taken -> {
                        Rights.Topics topics = without(taken, publishes ? rights.publish() : rights.subscribe());
                        return !RoutingKeys.include(topics, key) ? NO : publishes ? YES : staysWithin(topics, key);
                    });
        });
    }

    private CompletableFuture<Boolean> staysWithin(Rights.Topics topics, String key) {
        return topics.allow() == null || !RoutingKeys.beginsWithAWildcard(key)
                ? YES
                : dollarRules.all().thenApply(rules -> !RoutingKeys.reachesBeyond(topics, key, rules));
    }

    /** In a virtual host of its own, a tenant meets no other. */
    private CompletableFuture<List<String>> namesWithinOthers(Form form, FollowedUsers.User user, Rights rights) {
        String tenant = vhosts.contains(form.text("vhost")) ? rights.tenant() : null;
        return isWithinAnother(tenant)
                .thenApply(isWithin -> Stream.concat(
                                Stream.ofNullable(tenant).filter(_ -> isWithin),
                                Stream.of(form.text("username")).filter(_ -> user.isWithinAnother()))
                        .toList());
    }

    private CompletableFuture<Boolean> isWithinAnother(@Nullable String tenant) {
        List<String> shorter = tenant == null ? List.of() : RoutingKeys.beginningsOf(tenant);
        return shorter.isEmpty()
                ? NO
                : tenants.all().thenApply(all -> shorter.stream().anyMatch(all::contains));
    }

    private static Rights.Topics without(List<String> names, Rights.Topics topics) {
        List<TopicFilter> allow = topics.allow();
        return allow == null || names.isEmpty()
                ? topics
                : new Rights.Topics(
                        allow.stream()
                                .filter(rule -> names.stream().noneMatch(rule.toString()::contains))
                                .toList(),
                        topics.deny());
    }

    private static List<String> queuesOf(String client) {
        return List.of(SUBSCRIPTIONS + client + "qos0", SUBSCRIPTIONS + client + "qos1", WILLS + client);
    }

    private static boolean hasNoRules(Rights rights) {
        return rights.publish().includeAll() && rights.subscribe().includeAll();
    }

    private CompletableFuture<String> judge(
            Form form,
            @Nullable String client,
            BiFunction<FollowedUsers.User, Rights, CompletableFuture<Boolean>> allows) {
        String vhost = form.text("vhost");
        return followed.get(form.text("username"))
                .thenCompose(user -> {
                    Rights rights = rightsOf(user.login(), client);
                    return user.login().roles().isPresent() && mayEnter(rights, vhost)
                            ? allows.apply(user, rights)
                            : NO;
                })
                .thenApply(passes -> passes ? ALLOW : DENY);
    }

    private boolean mayEnter(Rights rights, String vhost) {
        return vhosts.contains(vhost) || vhost.equals(rights.tenant());
    }

    /** A dot in an ID adds a level here, and so could reach into another client's topics, as a slash would elsewhere. */
    private static Rights rightsOf(Login login, @Nullable String client) {
        return login.rightsAs(client == null ? null : client.replace('.', '/'));
    }
}
