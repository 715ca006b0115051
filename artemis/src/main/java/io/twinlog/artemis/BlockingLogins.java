package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/** Waits for a login on a thread that a broker gives no other way. Neither an outage nor slow hashes can hold many such threads. */
final class BlockingLogins {
    private final Logins logins;
    private final Semaphore slowHashWaits = new Semaphore(2);
    private final BoundedWait twinlog = new BoundedWait(this::probe);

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
            BoundedWait.within(BoundedWait.PATIENCE_MILLIS / ((isSlow && !hasPlace) ? 100 : 1), login.verdict());
            return login.roles();
        } catch (CompletionException failure) {
            throw new TimeoutException("the password could not be checked in time: " + failure.getCause());
        } finally {
            slowHashWaits.release(hasPlace ? 1 : 0);
        }
    }

    private boolean awaitRow(CompletableFuture<Boolean> isSlow) throws TimeoutException {
        return (isSlow.isDone() && !isSlow.isCompletedExceptionally()) ? isSlow.join() : twinlog.await(() -> isSlow);
    }

    private CompletableFuture<?> probe() {
        Login nobody = logins.open("", new byte[0], null, () -> {});
        return nobody.isSlowToCheck().whenComplete((row, error) -> logins.end(nobody));
    }
}
