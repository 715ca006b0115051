package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.apache.activemq.artemis.spi.core.security.jaas.NoCacheLoginException;

/**
 * The logins that a broker's connections use. Artemis logs each user in again every few seconds, and throws away what it has
 * acknowledged if that fails. So a login that is in use succeeds with no wait, and each new connection is checked apart.
 */
final class Logins implements AutoCloseable {
    private static final long PATIENCE_MILLIS = 1000;
    private static final long PROBE_PAUSE_MILLIS = 250;

    private final Function<String, CompletableFuture<Users.Found>> users;
    private final LoginsInUse inUse;
    private final Cache<RemotingConnection, Set<Login>> checked =
            Caffeine.newBuilder().weakKeys().build();
    private final Set<Login> refreshing = ConcurrentHashMap.newKeySet();
    /** Set from a look-up that was not answered in time, until the next that is. No thread waits meanwhile. */
    private final AtomicBoolean outOfReach = new AtomicBoolean();

    private volatile boolean closed;

    Logins(LoginsInUse inUse, Function<String, CompletableFuture<Users.Found>> users) {
        this.inUse = inUse;
        this.users = users;
    }

    /** Empty unless the user is enabled and has this key. */
    CompletableFuture<Optional<Login>> check(String user, byte[] key) {
        return check(nameOf(user, new String(key, UTF_8)), Users.hash(key));
    }

    /** Like {@link #check}, for a thread that Artemis gives no other way than to wait. */
    Optional<Login> checkNow(String user, String password) throws NoCacheLoginException {
        return checkNow(nameOf(user, password));
    }

    /** Its roles are read again in the background, for the next time. */
    Optional<Login> inUse(String user, String password) throws NoCacheLoginException {
        Login login = inUse.find(nameOf(user, password)).orElse(null);
        if (login != null && !login.isFresh() && refreshing.add(login)) {
            var unused =
                    check(login.name, login.name.keyHash()).whenComplete((found, error) -> refreshing.remove(login));
        }
        if (login != null && login.isReplaced()) {
            throw new NoCacheLoginException("the user was deleted, and its name is another's");
        }
        return Optional.ofNullable(login);
    }

    /** Whether a connection of another protocol than MQTT may use a login, which may be in use only by older ones. */
    boolean allows(RemotingConnection connection, Login login) throws NoCacheLoginException {
        Set<Login> own = checked.get(connection, first -> ConcurrentHashMap.newKeySet());
        boolean allowed = own.contains(login) || checkNow(login.name).isPresent();
        if (allowed) {
            own.add(login);
            login.addConnection(connection);
        }
        return allowed;
    }

    private static Login.Name nameOf(String user, String password) {
        return new Login.Name(user, Users.hash(password.getBytes(UTF_8)));
    }

    private CompletableFuture<Optional<Login>> check(Login.Name name, String keyHash) {
        long askedAt = System.nanoTime();
        return users.apply(name.user()).thenApply(found -> {
            Optional<Login> accepted = found.user()
                    .filter(user -> user.accepts(keyHash))
                    .map(user -> inUse.findOrAdd(name, user, askedAt));
            accepted.or(() -> inUse.find(name)).ifPresent(login -> inUse.learn(login, found, askedAt));
            return accepted;
        });
    }

    private Optional<Login> checkNow(Login.Name name) throws NoCacheLoginException {
        if (outOfReach.get()) {
            throw new NoCacheLoginException("Twinlog is out of reach");
        }
        try {
            return check(name, name.keyHash())
                    .orTimeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException failure) {
            if (!outOfReach.getAndSet(true)) {
                probe();
            }
            throw new NoCacheLoginException("Twinlog did not answer: " + failure.getCause());
        }
    }

    private void probe() {
        var unused = users.apply("").whenComplete((nobody, error) -> {
            if (error == null) {
                outOfReach.set(false);
            } else if (!closed) {
                CompletableFuture.delayedExecutor(PROBE_PAUSE_MILLIS, TimeUnit.MILLISECONDS)
                        .execute(this::probe);
            }
        });
    }

    @Override
    public void close() {
        closed = true;
    }
}
