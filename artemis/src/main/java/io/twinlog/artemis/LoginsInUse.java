package io.twinlog.artemis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The logins of one table of users that some connection still holds. All the brokers of a JVM share them, since a login module
 * cannot tell which of those asks.
 */
final class LoginsInUse {
    private static final Map<String, LoginsInUse> BY_TABLES = new ConcurrentHashMap<>();

    /** Each login holds its user's set, which is also the lock for it. */
    private final Cache<String, Set<Login>> byUser =
            Caffeine.newBuilder().weakValues().build();

    static LoginsInUse of(String tables) {
        return BY_TABLES.computeIfAbsent(tables, first -> new LoginsInUse());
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
}
