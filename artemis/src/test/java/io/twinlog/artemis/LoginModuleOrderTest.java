package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.URIParameter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.security.auth.login.Configuration;
import org.apache.activemq.artemis.core.config.impl.ConfigurationImpl;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ActiveMQServers;
import org.apache.activemq.artemis.spi.core.security.ActiveMQJAASSecurityManager;
import org.apache.activemq.artemis.spi.core.security.jaas.GuestLoginModule;
import org.apache.activemq.artemis.spi.core.security.jaas.PropertiesLoginModule;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a broker inside this JVM with each {@code login.config}. */
class LoginModuleOrderTest {
    @TempDir
    Path folder;

    @AfterEach
    void forgetTheFile() {
        Configuration.setConfiguration(null);
    }

    @ParameterizedTest
    @CsvSource({
        "activemq { GUEST sufficient; OURS sufficient; };, guest's roles",
        "activemq { GUEST optional; OURS sufficient; };, guest's roles",
        "activemq { OURS required; GUEST sufficient; };, guest's roles",
        "activemq { FILES required; OURS sufficient; };, PropertiesLoginModule must pass",
        "activemq { FILES requisite; OURS required; };, PropertiesLoginModule must pass",
        "activemq { OURS optional; FILES required; };, PropertiesLoginModule must pass",
        "activemq { OURS sufficient; }; devices { GUEST sufficient; OURS sufficient; };, domain devices"
    })
    void aBrokerDoesNotStartIfAnotherModuleWouldOverruleThisOne(String file, String reason) throws Exception {
        assertThat(failuresAtTheStart(file)).singleElement().asString().contains(reason);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "activemq { OURS sufficient; FILES required; };",
                "activemq { FILES sufficient; OURS sufficient; GUEST sufficient; };",
                "activemq { GUEST sufficient credentialsInvalidate=true; OURS required; };",
                "activemq { OURS required; FILES required; };",
                "activemq { GUEST sufficient; }; devices { OURS required; }; unused { GUEST sufficient; OURS sufficient; };"
            })
    void aBrokerStartsWithASoundOrder(String file) throws Exception {
        assertThat(failuresAtTheStart(file)).isEmpty();
    }

    private List<Exception> failuresAtTheStart(String file) throws Exception {
        Path path = Files.writeString(
                folder.resolve("login.config"),
                file.replace("OURS", TwinlogLoginModule.class.getName())
                        .replace("GUEST", GuestLoginModule.class.getName())
                        .replace("FILES", PropertiesLoginModule.class.getName()));
        Configuration.setConfiguration(Configuration.getInstance("JavaLoginConfig", new URIParameter(path.toUri())));
        TwinlogPlugin plugin = new TwinlogPlugin();
        plugin.init(Map.of("connect", "127.0.0.1:" + FreePorts.find(1), "tables", "ordered"));
        var configuration = new ConfigurationImpl()
                .setJMXManagementEnabled(false)
                .addAcceptorConfiguration("devices", "vm://0?securityDomain=devices");
        configuration.registerBrokerPlugin(plugin);
        ActiveMQServer broker = ActiveMQServers.newActiveMQServer(
                configuration, null, new ActiveMQJAASSecurityManager("activemq"), false);
        List<Exception> failures = new CopyOnWriteArrayList<>();
        broker.registerActivationFailureListener(failures::add);
        try {
            broker.start();
            assertThat(broker.isActive()).isEqualTo(failures.isEmpty());
            return failures;
        } finally {
            broker.stop();
        }
    }
}
