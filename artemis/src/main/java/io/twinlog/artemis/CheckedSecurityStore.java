package io.twinlog.artemis;

import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.List;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.security.SecurityAuth;
import org.apache.activemq.artemis.core.security.SecurityStore;
import org.apache.activemq.artemis.core.security.impl.SecurityStoreImpl;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.impl.ActiveMQServerImpl;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.jspecify.annotations.Nullable;

/**
 * Adds a check to the broker's security store, which the sessions and connections of every protocol ask. That takes private fields,
 * since no public hook knows both the client and the address before Artemis has acted. It is a subclass because Artemis casts its store.
 */
final class CheckedSecurityStore extends SecurityStoreImpl {
    @FunctionalInterface
    interface Check {
        void require(SecurityAuth client, CheckType action, SimpleString address, @Nullable SimpleString queue)
                throws ActiveMQException;
    }

    private static final VarHandle STORE =
            PrivateFields.find(ActiveMQServerImpl.class, "securityStore", SecurityStore.class);

    /** The management service and the metrics keep the first store, so both have the same caches. */
    private static final List<Field> SHARED = Stream.of(
                    "authenticationCache", "authorizationCache", "authorizationCacheInvalidationEpoch")
            .map(name -> PrivateFields.toReplace(SecurityStoreImpl.class, name))
            .toList();

    private final Check check;
    private final ConnectionLogins logins;

    private CheckedSecurityStore(ActiveMQServer server, Check check, ConnectionLogins logins) throws Exception {
        super(
                server.getSecurityRepository(),
                server.getSecurityManager(),
                server.getConfiguration().getSecurityInvalidationInterval(),
                server.getSecurityStore().isSecurityEnabled(),
                server.getConfiguration().getClusterUser(),
                server.getConfiguration().getClusterPassword(),
                server.getManagementService(),
                0,
                0,
                server);
        this.check = check;
        this.logins = logins;
        for (Field cache : SHARED) {
            cache.set(this, cache.get(server.getSecurityStore()));
        }
    }

    /** The check runs once Artemis has allowed an action. A broker makes a new store at each start, and tells nobody. */
    static void install(ActiveMQServer server, Check check, ConnectionLogins logins) {
        SecurityStore present = server.getSecurityStore();
        if (present == null || (present instanceof CheckedSecurityStore checked && checked.check.equals(check))) {
            return;
        }
        try {
            // No check would see the deletions that these filters cause.
            WholeFilters.cutStored(server);
            CheckedSecurityStore checked = new CheckedSecurityStore(server, check, logins);
            if (!STORE.compareAndSet((ActiveMQServerImpl) server, present, (SecurityStore) checked)) {
                checked.stop();
            }
        } catch (Exception failure) {
            throw PrivateFields.unfit(failure);
        }
    }

    /** An acceptor with a domain of its own may have been added since the broker's start. */
    @Override
    public AuthenticationResult authenticate(
            String user, String password, RemotingConnection connection, @Nullable String domain) throws Exception {
        if (domain != null && isSecurityEnabled()) {
            try {
                LoginModuleOrder.check(domain, LoginModuleOrder.modulesOf(domain));
            } catch (IllegalStateException unsafe) {
                throw new ActiveMQSecurityException(unsafe.getMessage());
            }
        }
        AuthenticationResult result = super.authenticate(user, password, connection, domain);
        logins.confirm(connection, user);
        return result;
    }

    @Override
    public void check(SimpleString address, @Nullable SimpleString queue, CheckType action, SecurityAuth client)
            throws Exception {
        super.check(address, queue, action, client);
        if (isSecurityEnabled()) {
            check.require(client, action, address, queue);
        }
    }
}
