package io.twinlog.agent;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import io.twinlog.broker.Broker;
import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.TopicFilter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers RabbitMQ's four questions. Only a login waits for Twinlog: the rights of users that were asked about are kept current. */
public final class RabbitMqRules {
    private static final String ALLOW = "allow";
    private static final String DENY = "deny";

    private static final String EXCHANGE_OF_DELAYED_WILLS = "amq.default";
    private static final int MOST_NAME_LETTERS = 1024;

    /** RabbitMQ never frees the name of a tag, so it gets only the roles that mean something to it. */
    private static final List<String> TAGS =
            List.of("administrator", "monitoring", "policymaker", "management", "impersonator");

    /** RabbitMQ does not say when a user has left. */
    private static final int MOST_FOLLOWED_USERS = 250_000;

    private final Logins logins;
    private final KnownTenants tenants;
    private final Set<String> vhosts;
    private final String exchange;
    private final Cache<String, Login> followed;

    /** Whether a user has each name. In an outage the last answer stands. */
    private final AsyncLoadingCache<String, Boolean> isUser;

    /**
     * @param vhosts those that every user may use. Each may also use the one that has its tenant's name
     * @param exchange the one whose routing keys are topics
     */
    public RabbitMqRules(Broker broker, Set<String> vhosts, String exchange) {
        this.logins = broker.logins();
        this.tenants = new KnownTenants(broker::db, broker.tableOfUsers());
        this.vhosts = vhosts;
        this.exchange = exchange;
        followed = Caffeine.newBuilder()
                .maximumSize(MOST_FOLLOWED_USERS)
                .removalListener((@Nullable String user, @Nullable Login login, RemovalCause cause) ->
                        logins.end(Objects.requireNonNull(login)))
                .build();
        isUser = Caffeine.newBuilder()
                .maximumSize(MOST_FOLLOWED_USERS)
                .refreshAfterWrite(Duration.ofSeconds(1))
                .buildAsync((name, _) -> {
                    Login login = logins.follow(name, () -> {});
                    return login.verdict()
                            .thenApply(_ -> login.roles().isPresent())
                            .whenComplete((_, _) -> logins.end(login));
                });
    }

    CompletableFuture<String> user(Form form) {
        String user = form.text("username");
        if (!form.has("password")) {
            return CompletableFuture.completedFuture(DENY);
        }
        isUser.synchronous().invalidateAll(beginningsOf(user));
        Login login = logins.open(user, form.bytes("password"), form.optional("client_id"), () -> {});
        return login.verdict()
                .thenApply(verdict -> verdict != Login.Verdict.ACCEPTED
                        ? DENY
                        : Stream.concat(
                                        Stream.of(ALLOW),
                                        TAGS.stream().filter(login.rights().roles()::contains))
                                .collect(Collectors.joining(" ")))
                .whenComplete((_, _) -> logins.end(login));
    }

    CompletableFuture<String> vhost(Form form) {
        return judge(form, form.optional("client_id"), _ -> true);
    }

    /** A user with rules for topics gets only what MQTT needs, since any other queue or exchange would be a way round them. */
    CompletableFuture<String> resource(Form form) {
        String client = form.optional("client_id");
        String name = form.text("name");
        String permission = form.text("permission");
        if (form.text("resource").equals("queue")) {
            return judge(
                    form, client, rights -> (client != null && queuesOf(client).contains(name)) || hasNoRules(rights));
        }
        return judge(
                form,
                client,
                rights -> hasNoRules(rights)
                        || switch (permission) {
                            case "read" -> name.equals(exchange);
                            // Only MQTT has a client ID. Other protocols can add keys in the header CC, which RabbitMQ
                            // before 4.1 never asks about.
                            case "write" ->
                                client == null
                                        ? name.equals(exchange)
                                                && rights.publish().includeAll()
                                        : name.equals(exchange) || name.equals(EXCHANGE_OF_DELAYED_WILLS);
                            default -> false;
                        });
    }

    CompletableFuture<String> topic(Form form) {
        String key = form.text("routing_key");
        String user = form.text("username");
        boolean publishes = form.text("permission").equals("write");
        boolean isTopic = form.text("name").equals(exchange);
        return isUser.getAll(beginningsOf(user))
                .thenCombine(
                        tenantWithinAnother(form),
                        (shorter, tenant) -> Stream.concat(
                                        tenant.stream(), Stream.of(user).filter(_ -> shorter.containsValue(true)))
                                .toList())
                .thenCompose(taken -> judge(form, form.optional("variable_map.client_id"), rights -> {
                    Rights.Topics topics = publishes ? rights.publish() : rights.subscribe();
                    return (!isTopic && hasNoRules(rights)) || RoutingKeys.include(without(taken, topics), key);
                }));
    }

    /** In a virtual host of its own, a tenant meets no other. */
    private CompletableFuture<Optional<String>> tenantWithinAnother(Form form) {
        Login login = follow(form.text("username"));
        boolean isShared = vhosts.contains(form.text("vhost"));
        return login.verdict().thenCompose(_ -> {
            Optional<String> tenant =
                    Optional.ofNullable(login.rightsAs(null).tenant()).filter(_ -> isShared);
            return tenants.includeAny(beginningsOf(tenant.orElse("")))
                    .thenApply(isWithin -> tenant.filter(_ -> isWithin));
        });
    }

    /** What comes before each dot. The keys that have the name {@code a.b} are among those that have {@code a}, and belong to it. */
    private static List<String> beginningsOf(String name) {
        return IntStream.range(1, Math.min(name.length(), MOST_NAME_LETTERS))
                .filter(at -> name.charAt(at) == '.')
                .mapToObj(at -> name.substring(0, at))
                .toList();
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
        return List.of(
                "mqtt-subscription-" + client + "qos0", "mqtt-subscription-" + client + "qos1", "mqtt-will-" + client);
    }

    private static boolean hasNoRules(Rights rights) {
        return rights.publish().includeAll() && rights.subscribe().includeAll();
    }

    private CompletableFuture<String> judge(Form form, @Nullable String client, Predicate<Rights> allows) {
        String vhost = form.text("vhost");
        Login login = follow(form.text("username"));
        return login.verdict().thenApply(_ -> {
            // A dot in an ID adds a level here, and so could reach into another client's topics, as a slash would
            // elsewhere.
            Rights rights = login.rightsAs(client == null ? null : client.replace('.', '/'));
            boolean mayEnter = login.roles().isPresent() && (vhosts.contains(vhost) || vhost.equals(rights.tenant()));
            return mayEnter && allows.test(rights) ? ALLOW : DENY;
        });
    }

    private Login follow(String user) {
        return followed.asMap()
                .compute(
                        user,
                        (_, known) -> known != null
                                        && (!known.verdict().isDone()
                                                || known.roles().isPresent())
                                ? known
                                : logins.follow(user, () -> {}));
    }
}
