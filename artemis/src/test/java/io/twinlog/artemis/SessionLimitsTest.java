package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import javax.security.auth.Subject;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.config.Configuration;
import org.apache.activemq.artemis.core.config.impl.ConfigurationImpl;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.server.ActiveMQServers;
import org.apache.activemq.artemis.core.settings.impl.ResourceLimitSettings;
import org.apache.activemq.artemis.spi.core.remoting.Connection;
import org.apache.activemq.artemis.spi.core.security.jaas.UserPrincipal;
import org.junit.jupiter.api.Test;

class SessionLimitsTest {
    @Test
    void aConnectionThatTheBrokerHasClosedKeepsNoPlace() {
        SessionLimits limits = oneSessionForAda();
        MQTTConnection first = connection();
        assertThat(limits.keepPlace(first, "ada", "first").forTheClient()).isTrue();
        assertThat(limits.keepPlace(connection(), "ada", "next").forTheClient()).isFalse();

        first.destroy();
        assertThat(limits.keepPlace(connection(), "ada", "next").forTheClient()).isTrue();
    }

    @Test
    void aClientWithACertificateTakesNoPlaceThatIsKept() {
        SessionLimits limits = oneSessionForAda();
        Subject certified = new Subject();
        certified.getPrincipals().add(new UserPrincipal("ada"));
        assertThat(limits.keepsTheRest(null, certified)).isFalse();

        limits.keepPlace(connection(), "ada", "first");
        assertThat(limits.keepsTheRest(null, certified)).isTrue();
    }

    private static SessionLimits oneSessionForAda() {
        ResourceLimitSettings one = new ResourceLimitSettings();
        one.setMatch(SimpleString.of("ada"));
        one.setMaxSessions(1);
        Configuration configuration =
                new ConfigurationImpl().setJMXManagementEnabled(false).addResourceLimitSettings(one);
        return new SessionLimits(ActiveMQServers.newActiveMQServer(configuration, false));
    }

    private static MQTTConnection connection() {
        return new MQTTConnection((Connection) Proxy.newProxyInstance(
                SessionLimitsTest.class.getClassLoader(),
                new Class<?>[] {Connection.class},
                (self, method, arguments) -> null));
    }
}
