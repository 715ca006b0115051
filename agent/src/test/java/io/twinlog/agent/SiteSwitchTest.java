package io.twinlog.agent;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.Broker;
import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.Request;
import io.twinlog.broker.Resumption;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.admin.SiteNodes;
import io.twinlog.standby.Link;
import io.twinlog.standby.Site;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a switch of sites takes from the devices of a user who has not changed. */
@Timeout(300)
class SiteSwitchTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);
    private static final byte[] PASSWORD = "key".getBytes(UTF_8);

    private List<LocalCluster> clusters;
    private Site east;
    private Site west;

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
        var _ = new Link(east, west, new SiteNodes(), _ -> {}).run();
        while (!west.look().join().is(Phase.FOLLOWING)) {
            Waiting.sleep(BETWEEN_LOOKS);
        }
    }

    @AfterEach
    void stop() {
        List.of(east, west).forEach(site -> site.db().close());
        clusters.forEach(LocalCluster::close);
    }

    private static void putUser(Site site, String name) {
        String hash = PasswordHash.of(PASSWORD, 0).text();
        site.db().put("mqtt_users", with("name", name).and("keyHash", hash).and("enabled", true));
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
    @KnownBug(journal = "a-switch-can-close-devices", failsWith = "the ticket from before the switch")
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

    @Test
    @KnownBug(journal = "a-switch-can-close-devices", failsWith = "RabbitMQ closes")
    void aForcedSwitchThatUndidNothingLeavesRabbitMqsConnections() {
        try (Broker broker = openBroker()) {
            LossFeed feed = new LossFeed(broker);
            putUser(east, "bob");
            // A new feed begins with a gap.
            var _ = enforce(feed);
            while (west.db().staleReads().get("mqtt_users", with("name", "bob")).isEmpty()) {
                Waiting.sleep(BETWEEN_LOOKS);
            }
            clusters.getFirst().kill();
            west.promote(true, 0).join();
            west.db().delete("mqtt_users", with("name", "bob"));

            Losses losses = enforce(feed);
            for (; !losses.end("bob"); losses = enforce(feed)) {
                Waiting.sleep(BETWEEN_LOOKS);
            }
            assertThat(losses.end("ada"))
                    .as("RabbitMQ closes ada's connections")
                    .isFalse();
        }
    }
}
