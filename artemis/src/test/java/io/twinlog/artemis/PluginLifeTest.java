package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.FreePorts;
import java.util.Map;
import org.apache.activemq.artemis.core.config.Configuration;
import org.apache.activemq.artemis.core.config.impl.ConfigurationImpl;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ActiveMQServers;
import org.junit.jupiter.api.Test;

/** Brokers inside this JVM, whose Twinlog is down. */
class PluginLifeTest {
    @Test
    void thePluginEndsWithItsBroker() throws Exception {
        assertRunsWithItsBroker(withPlugin("ending"), "ending");
    }

    @Test
    void aCopyOfTheConfigurationHasThePlugin() throws Exception {
        assertRunsWithItsBroker(withPlugin("copied").copy(), "copied");
    }

    private static Configuration withPlugin(String tables) {
        TwinlogPlugin plugin = new TwinlogPlugin();
        plugin.init(Map.of("connect", "127.0.0.1:" + FreePorts.find(1), "tables", tables));
        Configuration configuration =
                new ConfigurationImpl().setJMXManagementEnabled(false).setSecurityEnabled(false);
        configuration.registerBrokerPlugin(plugin);
        return configuration;
    }

    private static void assertRunsWithItsBroker(Configuration configuration, String tables) throws Exception {
        ActiveMQServer broker = ActiveMQServers.newActiveMQServer(configuration, false);
        broker.start();
        try {
            assertThat(TwinlogPlugin.storeOf(tables)).isPresent();
        } finally {
            broker.stop();
        }
        assertThat(TwinlogPlugin.storeOf(tables)).isEmpty();
    }
}
