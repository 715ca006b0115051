package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.config.Configuration;
import org.apache.activemq.artemis.core.config.impl.ConfigurationImpl;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.server.ActiveMQServers;
import org.apache.activemq.artemis.core.settings.impl.ResourceLimitSettings;
import org.apache.activemq.artemis.spi.core.remoting.Connection;
import org.junit.jupiter.api.Test;

class SessionLimitsTest {
    @Test
    void aConnectionThatTheBrokerHasClosedKeepsNoPlace() {
        ResourceLimitSettings one = new ResourceLimitSettings();
        one.setMatch(SimpleString.of("ada"));
        one.setMaxSessions(1);
        Configuration configuration =
                new ConfigurationImpl().setJMXManagementEnabled(false).addResourceLimitSettings(one);
        SessionLimits limits = new SessionLimits(ActiveMQServers.newActiveMQServer(configuration, false));
        MQTTConnection first = connection();
        assertThat(limits.keepPlace(first, "ada", "first").forTheClient()).isTrue();
        assertThat(limits.keepPlace(connection(), "ada", "next").forTheClient()).isFalse();

        first.destroy();
        assertThat(limits.keepPlace(connection(), "ada", "next").forTheClient()).isTrue();
    }

    private static MQTTConnection connection() {
        return new MQTTConnection((Connection) Proxy.newProxyInstance(
                SessionLimitsTest.class.getClassLoader(),
                new Class<?>[] {Connection.class},
                (self, method, arguments) -> null));
    }
}
