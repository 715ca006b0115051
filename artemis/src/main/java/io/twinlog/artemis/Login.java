package io.twinlog.artemis;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A user and password that Twinlog has accepted. The connections that use it keep it alive, and share its roles. */
final class Login {
    private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

    /** @param keyHash of the password as Artemis has it, which is text even if the client sent other bytes */
    record Name(String user, String keyHash) {}

    final Name name;

    private List<String> roles = List.of();
    private boolean accepted;
    /** From when the user was seen deleted until a row accepts this key. Any other row of the name is somebody else's. */
    private boolean deleted;

    private long askedAt;

    Login(Name name, long askedAt) {
        this.name = name;
        this.askedAt = askedAt;
    }

    /** A user who is disabled or has a new key keeps its roles for the open connections. One who is deleted has none. */
    synchronized void learn(Optional<Users.User> user, long whenAsked) {
        if (whenAsked - askedAt >= 0) {
            askedAt = whenAsked;
            accepted = user.filter(found -> found.accepts(name.keyHash)).isPresent();
            deleted = user.isEmpty() || (deleted && !accepted);
            roles = deleted ? List.of() : user.orElseThrow().roles();
        }
    }

    synchronized List<String> roles() {
        return roles;
    }

    synchronized boolean isFresh() {
        return System.nanoTime() - askedAt < FRESH_NANOS;
    }

    /** Whether a new connection may use it with no further look-up. */
    synchronized boolean wasJustAccepted() {
        return accepted && isFresh();
    }
}
