package io.twinlog.artemis;

import io.twinlog.client.TwinlogException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.security.auth.Subject;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.auth.login.FailedLoginException;
import javax.security.auth.login.LoginException;
import javax.security.auth.spi.LoginModule;
import org.apache.activemq.artemis.spi.core.security.jaas.RolePrincipal;
import org.apache.activemq.artemis.spi.core.security.jaas.UserPrincipal;

/** Gives Artemis's own security the users and roles in Twinlog. It goes through the {@link TwinlogPlugin}'s client. */
public final class TwinlogLoginModule implements LoginModule {
    private final List<Principal> principals = new ArrayList<>();
    private Subject subject = new Subject();
    private CallbackHandler handler = callbacks -> {};
    private String tables = "mqtt";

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
            byte[] key = new String(password.getPassword()).getBytes(StandardCharsets.UTF_8);
            List<String> roles = TwinlogPlugin.storeOf(tables)
                    .orElseThrow(
                            () -> new LoginException("no Twinlog plugin with the tables " + tables + " is running"))
                    .rolesOf(name.getName(), key)
                    .orElseThrow(() -> new FailedLoginException("the user or the password is wrong"));
            principals.add(new UserPrincipal(name.getName()));
            roles.forEach(role -> principals.add(new RolePrincipal(role)));
            return true;
        } catch (IOException | UnsupportedCallbackException | TwinlogException failure) {
            throw (LoginException) new LoginException(failure.getMessage()).initCause(failure);
        }
    }

    @Override
    public boolean commit() {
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
        return true;
    }
}
