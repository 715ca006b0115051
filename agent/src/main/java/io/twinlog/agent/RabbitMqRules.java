package io.twinlog.agent;

import io.twinlog.agent.RabbitMqManagement.Connected;
import io.twinlog.agent.RabbitMqSharing.Reach;
import io.twinlog.broker.Broker;
import io.twinlog.broker.BrokerVersions;
import io.twinlog.broker.Cause;
import io.twinlog.broker.Denied;
import io.twinlog.broker.LastUsers;
import io.twinlog.broker.Login;
import io.twinlog.broker.Request;
import io.twinlog.broker.policy.Rights;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Failure;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers RabbitMQ's four questions. Only a login waits for Twinlog: the rights of users that were asked about are kept current. */
final class RabbitMqRules implements AutoCloseable {
    private static final String ALLOW = "allow";
    private static final String DENY = "deny";

    private static final String EXCHANGE_OF_DELAYED_WILLS = "amq.default";
    private static final CompletableFuture<Boolean> YES = CompletableFuture.completedFuture(true);
    private static final CompletableFuture<Boolean> NO = CompletableFuture.completedFuture(false);

    /** RabbitMQ never frees the name of a tag, so it gets only the roles that mean something to it. */
    private static final List<String> TAGS =
            List.of("administrator", "monitoring", "policymaker", "management", "impersonator");

    private final Broker broker;
    private final RabbitMqManagement management;
    private final RabbitMqTopics topics;
    private final LastUsers lastUsers;
    private final RabbitMqSessions sessions;
    private final RabbitMqSharing sharing;
    private final RabbitMqSweeper sweeper;
    private final RabbitMqConnections connections;
    private final RabbitMqIds ids;
    private final RabbitMqVisitors visitors;
    private final RabbitMqLogins logins;
    private final RabbitMqBans bans;
    private final UndoneRights undone;
    private final Set<String> vhosts;
    private final String exchange;

    RabbitMqRules(Broker broker, String tables, RabbitMq settings) {
        this.broker = broker;
        this.vhosts = settings.vhosts();
        this.exchange = settings.exchange();
        this.management = new RabbitMqManagement(settings.api());
        this.undone = new UndoneRights(broker);
        this.topics = new RabbitMqTopics(broker, vhosts, undone::onAnswer);
        this.lastUsers = new LastUsers(broker);
        this.sessions = new RabbitMqSessions(management, topics, exchange);
        this.visitors = new RabbitMqVisitors(management);
        this.sharing = new RabbitMqSharing(management, topics, visitors);
        this.connections = new RabbitMqConnections(broker, management, topics, visitors, undone, this::sweepSoon);
        this.sweeper = new RabbitMqSweeper(sessions, lastUsers, sharing, connections);
        this.logins = connections.logins();
        this.bans = new RabbitMqBans(broker, management, topics, logins);
        this.ids = new RabbitMqIds(broker, tables, lastUsers, topics, sessions);
    }

    /** Call it once RabbitMQ's questions can be answered, since it asks about the agent's own calls. */
    void start() {
        connections.start();
        sweeper.start();
        bans.start();
    }

    private void sweepSoon() {
        sweeper.sweepSoon();
    }

    @Override
    public void close() {
        connections.close();
        sweeper.close();
        bans.close();
    }

    CompletableFuture<String> user(Form form) {
        String user = form.text("username");
        if (!form.has("password")
                || !form.isText("username")
                || !form.isText("client_id")
                || !RabbitMqManagement.canName(user)) {
            return CompletableFuture.completedFuture(DENY);
        } else if (management.isOwnUser(user)) {
            return CompletableFuture.completedFuture(
                    management.isOwnPassword(form.bytes("password")) ? ALLOW + " administrator" : DENY);
        }
        Request device =
                new Request(Objects.toString(form.optional("client_id"), ""), user, form.bytes("password"), null);
        AtomicReference<@Nullable Login> opened = new AtomicReference<>();
        return connections
                .awaitTurnOf(user)
                .thenCompose(_ -> {
                    broker.versions()
                            .refusalOf("this agent", BrokerVersions.CURRENT)
                            .ifPresent(refusal -> {
                                throw refusal;
                            });
                    int number = logins.number();
                    Login login = broker.logins().open(user, device.password(), form.optional("client_id"), () -> {});
                    opened.set(login);
                    return logIn(login, form)
                            .thenApply(answer -> answer + logins.admit(user, form.optional("client_id"), number));
                })
                .whenComplete((_, error) -> onAnswer(device, opened.get(), error))
                .exceptionallyCompose(error -> {
                    if (TwinlogException.unwrap(error) instanceof Denied) {
                        return CompletableFuture.completedFuture(DENY);
                    }
                    broker.noteUnavailable(error);
                    return CompletableFuture.failedFuture(error);
                });
    }

    /** It fails with {@link Denied} if the rules refuse. */
    private CompletableFuture<String> logIn(Login login, Form form) {
        String client = form.optional("client_id");
        return login.verdict()
                .thenCompose(verdict -> {
                    require(verdict != Login.Verdict.BAD_ID, Denied.Reason.BAD_ID, Cause.BAD_ID);
                    require(verdict == Login.Verdict.ACCEPTED, Denied.Reason.BAD_USER, Cause.WRONG_PASSWORD);
                    return client == null ? NO : broker.isBanned(client, login);
                })
                .thenCompose(isBanned -> {
                    require(!isBanned, Denied.Reason.BANNED, Cause.BANNED);
                    return CompletableFuture.allOf(topics.user(form.text("username")), topics.prepareFor(login));
                })
                .thenCompose(_ -> claimId(form, login))
                .thenApply(hasId -> {
                    // It has no roles if it was revoked meanwhile.
                    Set<String> roles = login.roles()
                            .orElseThrow(() -> new Denied(Denied.Reason.BAD_USER, Cause.USER_CHANGED.description()));
                    require(hasId, Denied.Reason.ID_IN_USE, Cause.ID_IN_USE);
                    undone.onAnswer(login);
                    return Stream.concat(Stream.of(ALLOW), TAGS.stream().filter(roles::contains))
                            .collect(Collectors.joining(" "));
                });
    }

    private static void require(boolean holds, Denied.Reason otherwise, Cause cause) {
        if (!holds) {
            throw new Denied(otherwise, cause.description());
        }
    }

    private void onAnswer(Request device, @Nullable Login login, @Nullable Throwable refusal) {
        if (refusal == null) {
            broker.endings().noteAdmission();
        } else {
            broker.endings().noteRefusal(device, login, refusal);
        }
        if (login != null) {
            broker.logins().end(login);
        }
    }

    private CompletableFuture<Boolean> claimId(Form form, Login login) {
        String client = form.optional("client_id");
        String vhost = form.optional("vhost");
        return client == null || vhost == null || !mayEnter(login.rights(), vhost)
                ? YES
                : ids.claim(useOf(client, form, RabbitMqTopics.rightsOf(login, client)), login);
    }

    private static LastUsers.Use useOf(String client, Form form, Rights rights) {
        return new LastUsers.Use(client, form.text("vhost"), form.text("username"), rights.subscribe());
    }

    CompletableFuture<String> vhost(Form form) {
        String user = form.text("username");
        String client = form.optional("client_id");
        if (!management.isOwnUser(user)) {
            visitors.note(new Connected(user, form.text("vhost")));
        }
        return judge(form, client, (_, _) -> logins.hasEnded(user, client, form.optional("tags"), true) ? NO : YES);
    }

    /** Most users get only what MQTT needs, since any other queue or exchange would be a way round their rights. */
    CompletableFuture<String> resource(Form form) {
        String client = form.optional("client_id");
        String name = form.text("name");
        String permission = form.text("permission");
        Connected visitor = new Connected(form.text("username"), form.text("vhost"));
        return judge(form, client, (user, rights) -> {
            if (!form.text("resource").equals("queue")) {
                return mayUseExchange(visitor, rights, client, name, permission);
            } else if (client == null || !MqttQueues.isOf(client, name)) {
                return sharing.grant(visitor, rights, Reach.ALL);
            }
            // RabbitMQ asks this before a connection's first binding, when the queue has been made.
            return permission.equals("write")
                            && MqttQueues.ofSubscriptions(client).contains(name)
                    ? stamp(visitor.vhost(), client, name, user.name())
                    : YES;
        });
    }

    /** Without a stamp, the session would go by its ID's record, which a login at another RabbitMQ can change. */
    private CompletableFuture<Boolean> stamp(String vhost, String client, String queue, String user) {
        return Rounds.supply(() -> {
            sessions.stampQueue(vhost, client, queue, user);
            return true;
        });
    }

    /** Only MQTT has a client ID. Other protocols can add keys in the header CC, which RabbitMQ before 4.1 never asks about. */
    private CompletableFuture<Boolean> mayUseExchange(
            Connected visitor, Rights rights, @Nullable String client, String name, String permission) {
        boolean isTopic = name.equals(exchange);
        boolean writes = permission.equals("write");
        if ((isTopic && permission.equals("read"))
                || (writes && client != null && (isTopic || name.equals(EXCHANGE_OF_DELAYED_WILLS)))) {
            return YES;
        }
        return sharing.grant(visitor, rights, isTopic && writes ? Reach.PUBLISH : Reach.ALL);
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
            if (!isTopic && RabbitMqTopics.hasNoRules(rights)) {
                return YES;
            }
            Rights.Topics own = publishes ? rights.publish() : rights.subscribe();
            if (key.startsWith("$") && own.allow() == null) {
                connections.noteDollarTopic(user.name());
            }
            if (!publishes && RoutingKeys.beginsWithAWildcard(key)) {
                connections.noteWildcard(user.name());
            }
            String vhost = form.text("vhost");
            return topics.allowedTo(user, rights, own, vhost)
                    .thenCompose(allowed -> publishes
                            ? CompletableFuture.completedFuture(RoutingKeys.include(allowed, key))
                            : topics.mayBind(allowed, key))
                    .thenCompose(passes ->
                            !passes ? NO : key.startsWith("$") ? mayUseDollarTopic(own, vhost, key, publishes) : YES);
        });
    }

    /** RabbitMQ never asks about a delivery. So the other users' bindings and connections must be safe before this use begins. */
    private CompletableFuture<Boolean> mayUseDollarTopic(
            Rights.Topics own, String vhost, String key, boolean publishes) {
        return (own.allow() == null ? topics.isShielded(key, publishes) : YES).thenCompose(isShielded -> {
            if (!isShielded) {
                broker.noteUnavailable(new IllegalStateException("a confined user's first wildcard could reach "
                        + Failure.quote(key) + ", so nobody may " + (publishes ? "publish" : "subscribe")
                        + " there until a permission names that topic"));
                return NO;
            }
            return sweeper.awaitDollarRules(own.allow() == null ? null : key)
                    .thenCompose(_ -> Rounds.supply(() -> {
                        sharing.markAsUsed(vhost, key);
                        return true;
                    }));
        });
    }

    private CompletableFuture<String> judge(
            Form form,
            @Nullable String client,
            BiFunction<FollowedUsers.User, Rights, CompletableFuture<Boolean>> allows) {
        String vhost = form.text("vhost");
        if (management.isOwnUser(form.text("username"))) {
            return CompletableFuture.completedFuture(ALLOW);
        }
        return topics.user(form.text("username"))
                .thenCompose(user -> {
                    Rights rights = RabbitMqTopics.rightsOf(user.login(), client);
                    return user.login().roles().isPresent()
                                    && mayEnter(rights, vhost)
                                    && !logins.hasEnded(user.name(), client, form.optional("tags"), false)
                            ? allows.apply(user, rights)
                            : NO;
                })
                .thenApply(passes -> passes ? ALLOW : DENY);
    }

    private boolean mayEnter(Rights rights, String vhost) {
        return vhosts.contains(vhost) || vhost.equals(rights.tenant());
    }
}
