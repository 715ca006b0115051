package io.twinlog.artemis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.twinlog.protocol.Version;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;

/** The logins that some connection of one broker still holds, and what look-ups and the watch show of their users. */
final class LoginsInUse {
    /** Each login holds its user's set, which is also the lock for it. */
    private final Cache<String, Set<Login>> byUser =
            Caffeine.newBuilder().weakValues().build();

    private final Consumer<RemotingConnection> closer;
    private final Set<Login> awaitingWatch = Collections.newSetFromMap(new WeakHashMap<>());
    private Version watchedThrough = Version.ZERO;

    /** @param closer closes, with no wait, a connection whose user may have been replaced */
    LoginsInUse(Consumer<RemotingConnection> closer) {
        this.closer = closer;
    }

    Optional<Login> find(Login.Name name) {
        return ofUser(name.user()).stream()
                .filter(login -> login.name.equals(name))
                .findAny();
    }

    List<Login> ofUser(String user) {
        Set<Login> logins = byUser.getIfPresent(user);
        if (logins == null) {
            return List.of();
        }
        synchronized (logins) {
            return List.copyOf(logins);
        }
    }

    Login findOrAdd(Login.Name name, Users.User user, long askedAt) {
        Set<Login> logins = byUser.get(name.user(), first -> Collections.newSetFromMap(new WeakHashMap<>(2)));
        synchronized (logins) {
            return find(name).orElseGet(() -> {
                Login login = new Login(name, user, askedAt, logins);
                logins.add(login);
                return login;
            });
        }
    }

    synchronized void learn(Login login, Users.Found found, long askedAt) {
        login.learn(found, askedAt);
        if (!settle(login)) {
            awaitingWatch.add(login);
        }
    }

    /** The watch has told of all changes up to this version that it ever will. */
    synchronized void onWatched(Version through) {
        watchedThrough = through;
        awaitingWatch.removeIf(this::settle);
    }

    private boolean settle(Login login) {
        login.takeDoubtful(watchedThrough).forEach(closer);
        return !login.awaitsWatch(watchedThrough);
    }
}
