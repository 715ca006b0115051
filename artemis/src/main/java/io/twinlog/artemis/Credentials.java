package io.twinlog.artemis;

import java.util.ArrayList;
import java.util.List;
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
    static List<Credentials> in(@Nullable Subject subject) {
        List<Credentials> found = new ArrayList<>(1);
        if (subject != null) {
            // Asking for them by class would hash each, in every sweep of Artemis's cache.
            for (Object credential : subject.getPrivateCredentials().toArray()) {
                if (credential instanceof Credentials given) {
                    found.add(given);
                }
            }
        }
        return found;
    }

    @Override
    public String toString() {
        return "Credentials[" + user + "]";
    }
}
