package io.twinlog.artemis;

import java.util.Set;
import java.util.function.Predicate;
import javax.security.auth.Subject;
import org.apache.activemq.artemis.api.core.Pair;
import org.apache.activemq.artemis.core.security.impl.SecurityStoreImpl;
import org.apache.activemq.artemis.core.server.ActiveMQServer;

/** What Artemis remembers for its {@code security-invalidation-interval}: each login's outcome, and what each name was allowed. */
record SecurityCaches(ActiveMQServer server) {
    /** Otherwise a connection that was closed for a lost role could come back, and subscribe with it for good. */
    void forget(Set<String> users) {
        // A sweep for each batch of a crowd would hold up the one thread that reads the users.
        if (!users.isEmpty()) {
            forgetLogins(entry -> isOfAny(entry.getB(), users));
        }
        if (server.getSecurityStore() instanceof SecurityStoreImpl security) {
            security.invalidateAuthorizationCache();
        }
    }

    private static boolean isOfAny(Subject subject, Set<String> users) {
        for (Credentials given : Credentials.in(subject)) {
            if (users.contains(given.user())) {
                return true;
            }
        }
        return false;
    }

    /** A denial may be older than the user, or date from an outage. */
    void forgetDenials() {
        forgetLogins(entry -> !entry.getA());
    }

    private void forgetLogins(Predicate<Pair<Boolean, Subject>> which) {
        if (server.getSecurityStore() instanceof SecurityStoreImpl security
                && security.getAuthenticationCache() != null) {
            security.getAuthenticationCache().asMap().values().removeIf(which);
        }
    }
}
