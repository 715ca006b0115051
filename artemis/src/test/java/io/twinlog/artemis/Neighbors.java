package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.auth.Subject;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.auth.login.FailedLoginException;
import javax.security.auth.login.LoginException;
import javax.security.auth.spi.LoginModule;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTInterceptor;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.server.plugin.ActiveMQServerPlugin;
import org.apache.activemq.artemis.core.transaction.Transaction;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.apache.activemq.artemis.spi.core.security.jaas.GuestLoginModule;

/** Other extensions of a broker, beside Twinlog's. Each troubles one user. */
public final class Neighbors {
    private Neighbors() {}

    public static final class Interceptor implements MQTTInterceptor {
        @Override
        public boolean intercept(MqttMessage packet, RemotingConnection connection) {
            return !(packet instanceof MqttConnectMessage connect
                    && "intercepted".equals(connect.payload().userName()));
        }
    }

    public static final class Plugin implements ActiveMQServerPlugin {
        @Override
        public void afterCreateSession(ServerSession session) throws ActiveMQSecurityException {
            if ("barred".equals(session.getUsername())) {
                throw new ActiveMQSecurityException("barred");
            } else if ("dropped".equals(session.getUsername())) {
                session.getRemotingConnection().disconnect(false);
            } else if ("destroyed".equals(session.getUsername())) {
                session.getRemotingConnection().destroy();
            }
        }

        /** A message to "stalled" waits until there is a file named "flow". */
        @Override
        public void beforeSend(
                ServerSession session, Transaction tx, Message message, boolean direct, boolean noQueue) {
            if ("stalled".equals(message.getAddress())) {
                Waiting.until(() -> Files.exists(Path.of("flow")), Duration.ofMinutes(2));
            }
        }
    }

    /** Artemis's guest module, for the names that begin with "visitor". */
    public static final class Guests extends GuestLoginModule {
        private CallbackHandler handler;

        @Override
        public void initialize(Subject subject, CallbackHandler given, Map<String, ?> shared, Map<String, ?> options) {
            super.initialize(subject, given, shared, options);
            handler = given;
        }

        @Override
        public boolean login() throws LoginException {
            return String.valueOf(nameFrom(handler)).startsWith("visitor") && super.login();
        }
    }

    private static String nameFrom(CallbackHandler handler) {
        NameCallback name = new NameCallback("user");
        try {
            handler.handle(new Callback[] {name});
        } catch (IOException | UnsupportedCallbackException e) {
            throw new IllegalStateException(e);
        }
        return name.getName();
    }

    /** It knows nobody. The user "slow" waits for its answer until there is a file named "answer", and the first login of each "tardy…" for a file of its name. */
    public static final class Login implements LoginModule {
        private static final Set<String> TARDY = ConcurrentHashMap.newKeySet();

        private CallbackHandler handler;

        @Override
        public void initialize(Subject subject, CallbackHandler given, Map<String, ?> shared, Map<String, ?> options) {
            handler = given;
        }

        @Override
        public boolean login() throws FailedLoginException {
            String name = nameFrom(handler);
            if ("slow".equals(name)) {
                System.out.println("A slow login has begun");
                Waiting.until(() -> Files.exists(Path.of("answer")), Duration.ofMinutes(2));
            } else if (String.valueOf(name).startsWith("tardy") && TARDY.add(name)) {
                System.out.println("A " + name + " login has begun");
                Waiting.until(() -> Files.exists(Path.of(name)), Duration.ofMinutes(2));
            }
            throw new FailedLoginException("unknown");
        }

        @Override
        public boolean commit() {
            return false;
        }

        @Override
        public boolean abort() {
            return false;
        }

        @Override
        public boolean logout() {
            return true;
        }
    }
}
