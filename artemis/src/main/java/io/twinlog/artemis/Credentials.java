package io.twinlog.artemis;

import java.util.Optional;
import java.util.Set;
import javax.security.auth.Subject;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link TwinlogLoginModule} was asked. It leaves this in the subject, which Artemis caches and gives to later connections.
 *
 * @param roles empty unless it accepted them, though another module may have
 */
record Credentials(
        String user,
        String password,
        Optional<Set<String>> roles,
        @Nullable ConnectionLogins checkedBy) {
    static Set<Credentials> in(@Nullable Subject subject) {
        return subject == null ? Set.of() : subject.getPrivateCredentials(Credentials.class);
    }

    @Override
    public String toString() {
        return "Credentials[" + user + "]";
    }
}
