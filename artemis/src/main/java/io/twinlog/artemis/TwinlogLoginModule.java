package io.twinlog.artemis;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import javax.security.auth.Subject;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.auth.login.FailedLoginException;
import javax.security.auth.login.LoginException;
import javax.security.auth.spi.LoginModule;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.apache.activemq.artemis.spi.core.security.jaas.JaasCallbackHandler;
import org.apache.activemq.artemis.spi.core.security.jaas.NoCacheLoginException;
import org.apache.activemq.artemis.spi.core.security.jaas.RolePrincipal;
import org.apache.activemq.artemis.spi.core.security.jaas.UserPrincipal;
import org.jspecify.annotations.Nullable;

/** Gives Artemis's own security the users and roles in Twinlog. It goes through the {@link TwinlogPlugin}'s client. */
public final class TwinlogLoginModule implements LoginModule {
    private static final VarHandle CONNECTION =
            PrivateFields.find(JaasCallbackHandler.class, "remotingConnection", RemotingConnection.class);

    private final List<Principal> principals = new ArrayList<>();
    private Subject subject = new Subject();
    private CallbackHandler handler = callbacks -> {};
    private String tables = "mqtt";
    private @Nullable Credentials credentials;

    @Override
    public void initialize(Subject given, CallbackHandler asker, Map<String, ?> shared, Map<String, ?> options) {
        subject = given;
        handler = asker;
        if (options.get("tables") instanceof String name) {
            tables = name;
        }
    }

    @Override
    public boolean login() throws LoginException {
        NameCallback name = new NameCallback("user");
        PasswordCallback password = new PasswordCallback("password", false);
        try {
            handler.handle(new Callback[] {name, password});
            if (name.getName() == null || password.getPassword() == null) {
                throw new FailedLoginException("a user and a password are needed");
            }
            Set<String> roles = check(name.getName(), new String(password.getPassword()));
            principals.add(new UserPrincipal(name.getName()));
            roles.forEach(role -> principals.add(new RolePrincipal(role)));
            return true;
        } catch (IOException | UnsupportedCallbackException failure) {
            throw (LoginException) new LoginException(failure.getMessage()).initCause(failure);
        } finally {
            password.clearPassword();
            // The JDK blanks the password of an unreachable callback, even while getPassword is copying it.
            Reference.reachabilityFence(password);
        }
    }

    private Set<String> check(String user, String password) throws LoginException {
        credentials = new Credentials(user, password, Optional.empty(), null);
        RemotingConnection connection =
                handler instanceof JaasCallbackHandler broker ? (RemotingConnection) CONNECTION.get(broker) : null;
        Store store = TwinlogPlugin.storeOf(tables, connection)
                .orElseThrow(
                        () -> new NoCacheLoginException("no Twinlog plugin with the tables " + tables + " is running"));
        ConnectionLogins logins = store.connectionLogins;
        try {
            credentials = new Credentials(user, password, rolesBy(store, user, password, connection), logins);
            return credentials.roles().orElseThrow(() -> new FailedLoginException("the user or the password is wrong"));
        } catch (TimeoutException outage) {
            credentials = new Credentials(user, password, Optional.empty(), logins);
            throw new NoCacheLoginException(outage.getMessage());
        }
    }

    /** JAAS does not say which broker a login with no connection is for, so it gets only what the cluster of each would give. */
    private static Optional<Set<String>> rolesBy(
            Store store, String user, String password, @Nullable RemotingConnection connection)
            throws TimeoutException {
        Optional<Set<String>> roles = store.connectionLogins.roles(user, password, connection);
        if (!store.connectionLogins.knows(connection)) {
            for (Store rival : TwinlogPlugin.rivalsOf(store)) {
                Optional<Set<String>> there = rival.connectionLogins.roles(user, password, connection);
                roles = roles.flatMap(own ->
                        there.map(its -> own.stream().filter(its::contains).collect(Collectors.toSet())));
            }
        }
        return roles;
    }

    @Override
    public boolean commit() {
        if (credentials != null) {
            subject.getPrivateCredentials().add(credentials);
        }
        subject.getPrincipals().addAll(principals);
        return !principals.isEmpty();
    }

    @Override
    public boolean abort() {
        return logout();
    }

    @Override
    public boolean logout() {
        principals.forEach(subject.getPrincipals()::remove);
        principals.clear();
        if (credentials != null) {
            subject.getPrivateCredentials().remove(credentials);
            credentials = null;
        }
        return true;
    }
}
