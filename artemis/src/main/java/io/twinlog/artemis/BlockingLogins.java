package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Waits for a login on a thread that a broker gives no other way. Neither an outage nor slow hashes can hold many such threads. */
final class BlockingLogins {
    private static final long PATIENCE_MILLIS = 1000;

    private final Logins logins;
    private final Semaphore slowHashWaits = new Semaphore(2);
    /** Set from a read that was not answered in time, until the next that is. No thread waits meanwhile. */
    private final AtomicBoolean outOfReach = new AtomicBoolean();

    BlockingLogins(Logins logins) {
        this.logins = logins;
    }

    /** The roles that a connection with this password would have now. Empty if it would be refused. */
    Optional<Set<String>> check(String user, String password) throws TimeoutException {
        Login login = logins.open(user, password.getBytes(UTF_8), null, () -> {});
        try {
            return await(login);
        } finally {
            logins.end(login);
        }
    }

    /** The login's roles. Empty if it was refused or revoked. */
    Optional<Set<String>> await(Login login) throws TimeoutException {
        boolean isSlow = awaitRow(login.isSlowToCheck());
        boolean hasPlace = isSlow && slowHashWaits.tryAcquire();
        try {
            // With no place there is time only for an outcome that is remembered. The check goes on, for the next try.
            within(isSlow && !hasPlace ? PATIENCE_MILLIS / 100 : PATIENCE_MILLIS, login.verdict());
            return login.roles();
        } catch (CompletionException failure) {
            throw new TimeoutException("the password could not be checked in time: " + failure.getCause());
        } finally {
            slowHashWaits.release(hasPlace ? 1 : 0);
        }
    }

    private boolean awaitRow(CompletableFuture<Boolean> isSlow) throws TimeoutException {
        if (outOfReach.get() && !isSlow.isDone()) {
            throw new TimeoutException("Twinlog is out of reach");
        }
        try {
            return within(PATIENCE_MILLIS, isSlow);
        } catch (CompletionException failure) {
            if (!outOfReach.getAndSet(true)) {
                probe();
            }
            throw new TimeoutException("Twinlog did not answer: " + failure.getCause());
        }
    }

    private static <T> T within(long millis, CompletableFuture<T> outcome) {
        return outcome.copy().orTimeout(millis, TimeUnit.MILLISECONDS).join();
    }

    /** The logins pause after each read that fails. */
    private void probe() {
        Login nobody = logins.open("", new byte[0], null, () -> {});
        var unused = nobody.isSlowToCheck().whenComplete((row, error) -> {
            logins.end(nobody);
            if (error == null) {
                outOfReach.set(false);
            } else {
                probe();
            }
        });
    }
}
