package io.twinlog.agent;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.broker.Broker;
import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.Checkpoint;
import io.twinlog.broker.Connection;
import io.twinlog.broker.Denied;
import io.twinlog.broker.Login;
import io.twinlog.broker.Request;
import io.twinlog.broker.Resumption;
import io.twinlog.broker.SessionStores;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.admin.SiteNodes;
import io.twinlog.standby.Link;
import io.twinlog.standby.Site;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a switch of sites takes from the devices of a user who has not changed. */
@Timeout(300)
class SiteSwitchTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);
    private static final byte[] PASSWORD = "key".getBytes(UTF_8);
    private static final String HASH = PasswordHash.of(PASSWORD, 0).text();

    private List<LocalCluster> clusters;
    private Site east;
    private Site west;
    private Twinlog linked;
    private CompletableFuture<?> link;

    @BeforeEach
    void pair(@TempDir Path folder) {
        clusters = Stream.of("east", "west")
                .map(name -> LocalCluster.up(folder.resolve(name), 1))
                .toList();
        east = new Site(clusters.getFirst().client().timeout(PATIENCE).connect());
        west = new Site(clusters.getLast().client().timeout(PATIENCE).connect());
        BrokerTables.create(east.db(), "mqtt").join();
        putUser(east, "ada");
        Sites.start(west, east, false).join();
        linked = clusters.getFirst().client().timeout(PATIENCE).connect();
        link = new Link(new Site(linked), west, new SiteNodes(), _ -> {}).run();
        awaitFollowing(west);
    }

    private static void awaitFollowing(Site standby) {
        assertThat(Waiting.until(() -> isCurrent(standby.look().join()), PATIENCE))
                .isTrue();
    }

    private static boolean isCurrent(SiteView standby) {
        return standby.is(Phase.FOLLOWING) && standby.lagMillis() < 1000;
    }

    @AfterEach
    void stop() {
        linked.close();
        List.of(east, west).forEach(site -> site.db().close());
        clusters.forEach(LocalCluster::close);
    }

    private static void putUser(Site site, String name) {
        site.db().put("mqtt_users", user(name));
    }

    private static Columns user(String name) {
        return with("name", name).and("keyHash", HASH).and("enabled", true);
    }

    private Broker openBroker() {
        List<String> addresses = clusters.stream()
                .flatMap(cluster -> cluster.seatAddresses().stream())
                .toList();
        return Broker.of("one", addresses, seats -> Twinlog.options(seats).timeout(PATIENCE))
                .open();
    }

    private static Losses enforce(LossFeed feed) {
        Losses losses = feed.take();
        losses.enforced.complete(true);
        return losses;
    }

    @Test
    void aTicketHoldsAlthoughAnotherUserChangedBeforeTheSwitch() {
        Resumption ticket;
        try (Broker broker = openBroker()) {
            Request request = new Request("pump", "ada", PASSWORD, null, true, false, false);
            ticket = broker.admit(request, _ -> {}).join().resumption();
        }
        putUser(east, "bob");
        Sites.switchTo(west, east).join();

        try (Broker broker = openBroker()) {
            assertThat(broker.resume(ticket, _ -> {}))
                    .as("the ticket from before the switch")
                    .succeedsWithin(PATIENCE);
        }
    }

    private static Connection admit(Broker broker, String user) {
        return broker.admit(new Request("pump-" + user, user, PASSWORD, null, true, false, false), _ -> {})
                .join();
    }

    private static void update(Site site, String name, Columns changes) {
        Steps steps = new Steps();
        steps.update("mqtt_users", with("name", name).and(changes));
        site.db().run(steps);
    }

    private List<String> usersWhoResume(List<Resumption> tickets) {
        try (Broker broker = openBroker()) {
            return tickets.stream()
                    .filter(ticket -> broker.resume(ticket, _ -> {})
                            .thenApply(_ -> true)
                            .exceptionally(error -> {
                                assertThat(TwinlogException.unwrap(error)).isInstanceOf(Denied.class);
                                return false;
                            })
                            .join())
                    .map(Resumption::user)
                    .toList();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyThoseWhoLostSomethingAreClosedAfterANewCopyAndTwoSwitches(boolean isForced) {
        List<String> users = List.of("ada", "rewritten", "disabled", "deleted", "demoted", "disabled-there");
        users.forEach(name -> putUser(east, name));
        List<Resumption> tickets;
        try (Broker broker = openBroker()) {
            tickets =
                    users.stream().map(name -> admit(broker, name).resumption()).toList();
        }
        update(east, "disabled", with("enabled", false));
        update(east, "disabled", with("enabled", true));
        east.db().delete("mqtt_users", with("name", "deleted"));
        update(east, "demoted", with("roles", "pumps"));
        List.of("rewritten", "deleted", "demoted").forEach(name -> putUser(east, name));
        Sites.start(west, east, true).join();
        awaitFollowing(west);
        Sites.switchTo(west, east).join();
        update(west, "disabled-there", with("enabled", false));
        putUser(west, "disabled-there");
        putUser(west, "mark");
        awaitFollowing(east);
        if (isForced) {
            while (east.db()
                    .staleReads()
                    .get("mqtt_users", with("name", "mark"))
                    .isEmpty()) {
                Waiting.sleep(BETWEEN_LOOKS);
            }
            clusters.getLast().kill();
            east.promote(true, 0).join();
        } else {
            Sites.switchTo(east, west).join();
        }

        assertThat(usersWhoResume(tickets)).containsExactly("ada", "rewritten");
    }

    @Test
    void aTicketHoldsIfItsBrokerSawItsUserGainSomething() {
        Resumption ticket;
        try (Broker broker = openBroker()) {
            Connection open = admit(broker, "ada");
            long first = open.resumption().userStamp();
            update(east, "ada", with("roles", "pumps"));
            assertThat(Waiting.until(() -> open.resumption().userStamp() != first, PATIENCE))
                    .isTrue();
            ticket = open.resumption();
        }
        putUser(east, "bob");
        Sites.switchTo(west, east).join();

        assertThat(usersWhoResume(List.of(ticket))).containsExactly("ada");
    }

    @Test
    @KnownBug(journal = "an-absent-agent-cannot-judge-a-switch", failsWith = "the user that has only gained")
    void andIfItsBrokerWasAwayByThen() {
        Resumption ticket;
        try (Broker broker = openBroker()) {
            ticket = admit(broker, "ada").resumption();
        }
        update(east, "ada", with("roles", "pumps"));
        Sites.switchTo(west, east).join();

        assertThat(usersWhoResume(List.of(ticket)))
                .as("the user that has only gained")
                .containsExactly("ada");
    }

    /** Gives the stamp that the broker then has for the ID. */
    private static String visit(Broker broker, String user, boolean cleanStart, String stamp) {
        Connection device =
                broker.connect(new Request("pump", user, PASSWORD, null, true, cleanStart, !cleanStart), _ -> {});
        try {
            device.checked().thenCompose(_ -> device.takeId()).join();
            String given = device.session().judge(stamp, List.of()).newStamp();
            device.session().record(List.of()).join();
            return given == null && !cleanStart ? stamp : given;
        } finally {
            device.release().join();
        }
    }

    private static void list(Broker broker, String stamp) throws InterruptedException {
        broker.sessionAudit().run(Set.of("pump"), "pump"::equals, _ -> stamp);
    }

    @Test
    void afterAForcedSwitchASessionIsStillItsUsers() throws Exception {
        putUser(east, "bob");
        try (Broker broker = openBroker()) {
            String ofAda = visit(broker, "ada", false, null);
            list(broker, ofAda);
            putUser(east, "mark");
            assertThat(Waiting.until(
                            () -> west.db()
                                    .staleReads()
                                    .get("mqtt_users", with("name", "mark"))
                                    .isPresent(),
                            PATIENCE))
                    .isTrue();
            linked.close();
            link.handle((_, _) -> true).join();
            visit(broker, "ada", true, ofAda);
            broker.sessionAudit().run(Set.of(), _ -> false);
            String ofBob = visit(broker, "bob", false, null);

            clusters.getFirst().kill();
            west.promote(true, 0).join();
            broker.db().put("mqtt_users", user("news"));

            assertThatThrownBy(() -> visit(broker, "ada", false, ofBob)).isInstanceOf(Denied.class);
            assertThat(new SessionStores(broker.db(), "mqtt").listAsync().join())
                    .containsEntry("one", false);
            list(broker, ofBob);
            assertThat(new SessionStores(broker.db(), "mqtt").listAsync().join())
                    .containsEntry("one", true);
            assertThat(visit(broker, "bob", false, ofBob)).isEqualTo(ofBob);
        }
    }

    @Test
    void afterAPlannedOneNoBrokerIsAwaited() throws Exception {
        try (Broker broker = openBroker()) {
            list(broker, visit(broker, "ada", false, null));
            Sites.switchTo(west, east).join();
            broker.db().put("mqtt_users", user("news"));

            assertThat(new SessionStores(broker.db(), "mqtt").listAsync().join())
                    .containsEntry("one", true);
        }
    }

    private static void awaitLoss(LossFeed feed, String user, List<Losses> all) {
        do {
            Waiting.sleep(BETWEEN_LOOKS);
            all.add(enforce(feed));
        } while (!all.getLast().end(user));
    }

    @Test
    @KnownBug(journal = "an-absent-agent-cannot-judge-a-switch", failsWith = "the connections of an unchanged user")
    void rabbitMqKeepsUnchangedUsersThoughItsAgentMissedTheSwitch() {
        try (Broker broker = openBroker()) {
            broker.readyToResume().join();
            new Checkpoint(broker).save(east.db().reads().version()).join();
        }
        putUser(east, "mark");
        Sites.switchTo(west, east).join();

        try (Broker broker = openBroker()) {
            LossFeed feed = new LossFeed(broker, new UndoneRights(broker));

            assertThat(Waiting.until(() -> enforce(feed).end("ada"), PATIENCE))
                    .as("the connections of an unchanged user")
                    .isFalse();
        }
    }

    @Test
    void rabbitMqLosesAUserThatTheOldSiteDeletedWhileItsAgentWasCutOff() {
        try (Broker broker = openBroker()) {
            LossFeed feed = new LossFeed(broker, new UndoneRights(broker));
            // A new feed begins with a gap.
            var _ = enforce(feed);
            putUser(east, "mark");
            east.db().delete("mqtt_users", with("name", "mark"));
            awaitLoss(feed, "mark", new ArrayList<>());
            CompletableFuture<Boolean> stopped = new CompletableFuture<>();
            CompletableFuture<Boolean> goesOn = new CompletableFuture<>();
            broker.db().threads().after(0, () -> {
                stopped.complete(true);
                goesOn.join();
            });
            try {
                stopped.join();
                // So that the change does not wait in the agent's socket.
                clusters.getFirst().restart();
                east.db().delete("mqtt_users", with("name", "ada"));
                awaitFollowing(west);
                Sites.switchTo(west, east).join();
            } finally {
                goesOn.complete(true);
            }

            assertThat(Waiting.until(() -> enforce(feed).end("ada"), PATIENCE)).isTrue();
        }
    }

    @Test
    void aForcedSwitchClosesOnlyThoseOfRabbitMqsConnectionsWhoseRightsItUndid() {
        try (Broker broker = openBroker()) {
            UndoneRights undone = new UndoneRights(broker);
            LossFeed feed = new LossFeed(broker, undone);
            // A new feed begins with a gap.
            var _ = enforce(feed);
            List.of("bob", "cat", "mark").forEach(name -> putUser(east, name));
            while (west.db()
                    .staleReads()
                    .get("mqtt_users", with("name", "mark"))
                    .isEmpty()) {
                Waiting.sleep(BETWEEN_LOOKS);
            }
            linked.close();
            link.handle((_, _) -> true).join();
            east.db().put("mqtt_users", user("cat").and("roles", "administrator"));
            putUser(east, "dan");
            east.db().delete("mqtt_users", with("name", "mark"));
            awaitLoss(feed, "mark", new ArrayList<>());
            putUser(east, "fay");
            for (String user : List.of("ada", "fay")) {
                Login login = broker.logins().open(user, PASSWORD, null, () -> {});
                assertThat(login.verdict().join()).isEqualTo(Login.Verdict.ACCEPTED);
                undone.onAnswer(login);
                broker.logins().end(login);
            }

            clusters.getFirst().kill();
            west.promote(true, 0).join();
            west.db().delete("mqtt_users", with("name", "bob"));

            List<Losses> all = new ArrayList<>();
            awaitLoss(feed, "bob", all);
            all.add(enforce(feed));
            assertThat(Stream.of("ada", "cat", "dan", "fay")
                            .filter(user -> all.stream()
                                    .anyMatch(losses -> losses.end(user)
                                            || losses.formerMembershipOf(user).isPresent())))
                    .containsExactly("cat", "dan", "fay");
        }
    }
}
