package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import javax.security.auth.Subject;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.config.Configuration;
import org.apache.activemq.artemis.core.config.impl.ConfigurationImpl;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.server.ActiveMQServers;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.server.impl.ActiveMQServerImpl;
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

    @Test
    void aPlaceCostsNoLookAtTheOtherSessions() {
        AtomicInteger looks = new AtomicInteger();
        SessionLimits limits = new SessionLimits(new ActiveMQServerImpl(sessionsForAda(100)) {
            @Override
            public Set<ServerSession> getSessions() {
                looks.incrementAndGet();
                return super.getSessions();
            }
        });
        for (int i = 0; i < 200; i++) {
            assertThat(limits.keepPlace(connection(), "ada", "pump" + i % 100).forTheClient())
                    .isTrue();
        }

        assertThat(limits.keepPlace(connection(), "ada", "extra").forTheClient())
                .isFalse();
        assertThat(looks).hasValue(1);
    }

    private static SessionLimits oneSessionForAda() {
        return new SessionLimits(ActiveMQServers.newActiveMQServer(sessionsForAda(1), false));
    }

    private static Configuration sessionsForAda(int most) {
        ResourceLimitSettings limit = new ResourceLimitSettings();
        limit.setMatch(SimpleString.of("ada"));
        limit.setMaxSessions(most);
        return new ConfigurationImpl().setJMXManagementEnabled(false).addResourceLimitSettings(limit);
    }

    private static MQTTConnection connection() {
        return new MQTTConnection((Connection) Proxy.newProxyInstance(
                SessionLimitsTest.class.getClassLoader(),
                new Class<?>[] {Connection.class},
                (self, method, arguments) -> null));
    }
}
