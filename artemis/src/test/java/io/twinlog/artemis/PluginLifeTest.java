package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.FreePorts;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.activemq.artemis.core.config.Configuration;
import org.apache.activemq.artemis.core.config.impl.ConfigurationImpl;
import org.apache.activemq.artemis.core.management.impl.ManagementRemotingConnection;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ActiveMQServers;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.junit.jupiter.api.Test;

/** Brokers inside this JVM, whose Twinlog is down. */
class PluginLifeTest {
    @Test
    void thePluginEndsWithItsBroker() throws Exception {
        assertRunsWithItsBroker(withPlugin("ending"), "ending");
    }

    @Test
    void aPlaceThatAStopLeftTakenIsFreeAfterTheNextStart() throws Exception {
        ActiveMQServer broker = ActiveMQServers.newActiveMQServer(withPlugin("restarted"), false);
        CompletableFuture<Boolean> never = new CompletableFuture<>();
        broker.start();
        try {
            LocalIds before = TwinlogPlugin.storeOf("restarted", null).orElseThrow().ids;
            assertThat(before.queue("pump", null, Version.ZERO, never, never)).isPresent();
            broker.stop();
            broker.start();
            assertThat(TwinlogPlugin.storeOf("restarted", null)
                            .orElseThrow()
                            .ids
                            .latest("pump"))
                    .isEmpty();
        } finally {
            broker.stop();
        }
    }

    @Test
    void aCopyOfTheConfigurationHasThePlugin() throws Exception {
        assertRunsWithItsBroker(withPlugin("copied").copy(), "copied");
    }

    @Test
    void aLaterPluginDoesNotTakeOverTheLogins() {
        ActiveMQServer broker =
                ActiveMQServers.newActiveMQServer(new ConfigurationImpl().setJMXManagementEnabled(false), false);
        List<TwinlogPlugin> plugins = new ArrayList<>();
        List<Store> asked = new ArrayList<>();
        try {
            for (int i = 0; i < 12; i++) {
                TwinlogPlugin plugin = plugin("colocated");
                plugins.add(plugin);
                plugin.registered(broker);
                asked.add(TwinlogPlugin.storeOf("colocated", null).orElseThrow());
            }
            assertThat(asked).containsOnly(asked.get(0));
        } finally {
            plugins.forEach(plugin -> plugin.unregistered(broker));
        }
    }

    @Test
    void aConnectionIsLoggedInByItsOwnBrokerWhicheverOthersRun() {
        ActiveMQServer broker =
                ActiveMQServers.newActiveMQServer(new ConfigurationImpl().setJMXManagementEnabled(false), false);
        List<TwinlogPlugin> plugins = List.of(plugin("apart"), plugin("apart"));
        try {
            plugins.forEach(plugin -> plugin.registered(broker));
            RemotingConnection connection = new ManagementRemotingConnection();
            plugins.get(1).afterCreateConnection(connection);
            Store own = TwinlogPlugin.storeOf("apart", connection).orElseThrow();
            assertThat(own).isNotSameAs(TwinlogPlugin.storeOf("apart", null).orElseThrow());

            plugins.get(0).unregistered(broker);
            assertThat(TwinlogPlugin.storeOf("apart", connection)).containsSame(own);
            assertThat(TwinlogPlugin.storeOf("unrelated", connection)).isEmpty();
        } finally {
            plugins.forEach(plugin -> plugin.unregistered(broker));
        }
    }

    private static TwinlogPlugin plugin(String tables) {
        TwinlogPlugin plugin = new TwinlogPlugin();
        plugin.init(Map.of("connect", "127.0.0.1:" + FreePorts.find(1), "tables", tables));
        return plugin;
    }

    private static Configuration withPlugin(String tables) {
        Configuration configuration =
                new ConfigurationImpl().setJMXManagementEnabled(false).setSecurityEnabled(false);
        configuration.registerBrokerPlugin(plugin(tables));
        return configuration;
    }

    private static void assertRunsWithItsBroker(Configuration configuration, String tables) throws Exception {
        ActiveMQServer broker = ActiveMQServers.newActiveMQServer(configuration, false);
        broker.start();
        try {
            assertThat(TwinlogPlugin.storeOf(tables, null)).isPresent();
        } finally {
            broker.stop();
        }
        assertThat(TwinlogPlugin.storeOf(tables, null)).isEmpty();
    }
}
