package io.twinlog.artemis;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.security.SecurityStore;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.server.impl.ServerSessionImpl;
import org.jspecify.annotations.Nullable;

/**
 * Adds a check to each of a session's own checks of its rights. That takes a private field, since no public hook knows both the
 * session and the address before Artemis has acted. See journal/broker-rules.md.
 */
final class SessionChecks {
    @FunctionalInterface
    interface Check {
        void require(CheckType action, SimpleString address, @Nullable SimpleString queue) throws ActiveMQException;
    }

    private static final Field STORE = PrivateFields.toReplace(ServerSessionImpl.class, "securityStore");

    private SessionChecks() {}

    /** The check runs once Artemis has allowed an action. */
    static void add(ServerSession session, SecurityStore ofArtemis, Check check) {
        InvocationHandler both = (proxy, method, arguments) -> {
            try {
                Object result = method.invoke(ofArtemis, arguments);
                if (method.getName().equals("check")) {
                    boolean namesAQueue = !(arguments[1] instanceof CheckType);
                    check.require(
                            (CheckType) arguments[namesAQueue ? 2 : 1],
                            (SimpleString) arguments[0],
                            namesAQueue ? (SimpleString) arguments[1] : null);
                }
                return result;
            } catch (InvocationTargetException refusal) {
                throw refusal.getCause();
            }
        };
        PrivateFields.replace(
                STORE,
                session,
                Proxy.newProxyInstance(
                        SecurityStore.class.getClassLoader(), new Class<?>[] {SecurityStore.class}, both));
    }
}
