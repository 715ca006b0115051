package io.twinlog.artemis;

import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.jspecify.annotations.Nullable;

/** A user and password that Twinlog has accepted. The connections that use it keep it alive, and share its roles. */
final class Login {
    private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

    /** How long the watch may be behind a look-up that found another key. It outlasts a failover. */
    static final long DOUBT_NANOS = Duration.ofSeconds(5).toNanos();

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

    private final Set<RemotingConnection> connections = Collections.newSetFromMap(new WeakHashMap<>(2));

    private List<String> roles;
    /** The key that its user was last seen to get. */
    private String latestKeyHash;

    private Fate fate = Fate.EXISTS;
    private long askedAt;
    /** The version of the last look-up that found its own user. Changes up to there are no news. */
    private Version ownAt = Version.ZERO;
    /** The version of the last change that it took. */
    private Version followedTo = Version.ZERO;

    private long followedAt;
    /** The first look-up that found the row's present key, if no change has explained that key. */
    private Users.@Nullable Found strange;

    private long strangeSince;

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
    synchronized void learn(Users.Found found, long whenAsked) {
        // Versions alone would not do, since the nodes may have become another cluster.
        boolean isOvertaken = whenAsked - followedAt < 0 && found.version().compareTo(followedTo) < 0;
        if (whenAsked - askedAt < 0 || isOvertaken) {
            return;
        }
        askedAt = whenAsked;
        Optional<Users.User> user = found.user();
        fate = fateWith(user, fate);
        if (fate != Fate.EXISTS) {
            roles = List.of();
            strange = null;
        } else if (isOwn(user)) {
            roles = user.orElseThrow().roles();
            latestKeyHash = user.orElseThrow().keyHash();
            ownAt = found.version();
            strange = null;
        } else {
            roles = roles.stream().filter(user.orElseThrow().roles()::contains).toList();
            strangeSince = strange == null ? System.nanoTime() : strangeSince;
            strange = isStrange(user.orElseThrow().keyHash()) ? strange : found;
        }
    }

    /** Takes a change of the row. It may be older than a look-up, so it leaves the roles alone. */
    synchronized void follow(Optional<Users.User> before, Optional<Users.User> after, Version version) {
        if (version.compareTo(ownAt) <= 0) {
            return;
        }
        followedTo = version;
        followedAt = System.nanoTime();
        fate = fateWith(after, fateWith(before, fate));
        if (after.isPresent() && isOwn(before)) {
            latestKeyHash = after.get().keyHash();
        }
        if (fate != Fate.EXISTS || isStrange(latestKeyHash)) {
            strange = null;
        }
    }

    private boolean isStrange(String hash) {
        return strange != null && strange.user().orElseThrow().keyHash().equals(hash);
    }

    /**
     * Whether the watch may yet show that the row's key is only a new one of the same user. Its time is measured by look-ups that
     * were answered, so an outage or a pause of the broker does not use it up.
     */
    synchronized boolean awaitsWatch(Version watchedThrough) {
        return strange != null
                && strange.version().compareTo(watchedThrough) > 0
                && askedAt - strangeSince < DOUBT_NANOS;
    }

    /** Gives its connections up, if the watch has not shown in time how the row got its key. The name may be another user's by now. */
    synchronized List<RemotingConnection> takeDoubtful(Version watchedThrough) {
        if (strange == null || awaitsWatch(watchedThrough)) {
            return List.of();
        }
        List<RemotingConnection> doubtful = List.copyOf(connections);
        connections.clear();
        return doubtful;
    }

    synchronized void addConnection(RemotingConnection connection) {
        connections.add(connection);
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
