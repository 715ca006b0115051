package io.twinlog.artemis;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A user and password that Twinlog has accepted. The connections that use it keep it alive, and share its roles. */
final class Login {
    private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

    /** @param keyHash of the password as Artemis has it, which is text even if the client sent other bytes */
    record Name(String user, String keyHash) {}

    /** What has become of its user. After a delete, only a row that accepts this key is the same user again. */
    private enum Fate {
        EXISTS,
        DELETED,
        REPLACED
    }

    final Name name;

    /** {@link LoginsInUse} forgets a user's set once no login holds it. */
    final Set<Login> siblings;

    /** As the user's row had it, so of the bytes that the client sent. */
    private final String keyHash;

    private List<String> roles;
    /** The key that its user was last seen to get. */
    private String latestKeyHash;

    private Fate fate = Fate.EXISTS;
    private long askedAt;

    Login(Name name, Users.User user, long askedAt, Set<Login> siblings) {
        this.name = name;
        this.siblings = siblings;
        this.roles = user.roles();
        this.keyHash = user.keyHash();
        this.latestKeyHash = keyHash;
        this.askedAt = askedAt;
    }

    /**
     * Takes a look-up's answer. A user who is disabled or has a new key keeps its roles for the open connections, and one who is
     * deleted has none. A row whose key was not seen to change may be somebody else's, so it can only take roles away.
     */
    synchronized void learn(Optional<Users.User> user, long whenAsked) {
        if (whenAsked - askedAt < 0) {
            return;
        }
        askedAt = whenAsked;
        fate = fateWith(user, fate);
        if (fate != Fate.EXISTS) {
            roles = List.of();
        } else if (isOwn(user)) {
            roles = user.orElseThrow().roles();
        } else {
            roles = roles.stream().filter(user.orElseThrow().roles()::contains).toList();
        }
    }

    /** Takes a change of the row. It may be older than a look-up, so it leaves the roles alone. */
    synchronized void follow(Optional<Users.User> before, Optional<Users.User> after) {
        fate = fateWith(after, fateWith(before, fate));
        if (after.isPresent() && isOwn(before)) {
            latestKeyHash = after.get().keyHash();
        }
    }

    private Fate fateWith(Optional<Users.User> row, Fate earlier) {
        if (row.isEmpty()) {
            return Fate.DELETED;
        }
        return earlier == Fate.EXISTS || row.get().accepts(keyHash) ? Fate.EXISTS : Fate.REPLACED;
    }

    private boolean isOwn(Optional<Users.User> row) {
        return row.map(Users.User::keyHash)
                .filter(hash -> hash.equals(keyHash) || hash.equals(latestKeyHash))
                .isPresent();
    }

    /** Artemis remembers what it has allowed by the user's name, so having no roles would not keep this login out. */
    synchronized boolean isReplaced() {
        return fate == Fate.REPLACED;
    }

    synchronized List<String> roles() {
        return roles;
    }

    synchronized boolean isFresh() {
        return System.nanoTime() - askedAt < FRESH_NANOS;
    }
}
