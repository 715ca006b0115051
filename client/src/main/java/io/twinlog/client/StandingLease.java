package io.twinlog.client;

import io.twinlog.client.internal.ClientCore;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A lease that is replaced whenever it ends, by a reset or by expiry, so that its holder can put its rows back. */
public final class StandingLease implements AutoCloseable {
    private final Calls calls;
    private final Duration ttl;
    private final Consumer<Lease> onEachLease;
    private final Mailbox mailbox;
    private volatile @Nullable Lease current;
    private final ClientCore.Observer observer = new Closure();
    private volatile boolean closed;

    private StandingLease(Calls calls, Duration ttl, Consumer<Lease> onEachLease) {
        this.calls = calls;
        this.ttl = ttl;
        this.onEachLease = onEachLease;
        this.mailbox = new Mailbox(calls.driver());
    }

    static CompletableFuture<StandingLease> open(Calls calls, Duration ttl, Consumer<Lease> onEachLease) {
        StandingLease standing = new StandingLease(calls.inEpoch(0), ttl, onEachLease);
        // The mailbox gets to this only after the listener's first call.
        return standing.grant()
                .thenRun(
                        () -> standing.calls.driver().execute(() -> calls.core().observe(standing.observer)))
                .thenApplyAsync(first -> standing, standing.mailbox);
    }

    /** The newest lease. It has ended if the cluster has not yet granted its successor. */
    public Lease current() {
        return Objects.requireNonNull(current);
    }

    /** Runs the listener again for the current lease, as after a gap in a watch of the holder's own rows. */
    public void registerAgain() {
        announce(current());
    }

    private CompletableFuture<Lease> grant() {
        return new Leases(calls).grantHeld(ttl, this::onState, lease -> {
            current = lease;
            if (closed) {
                var unused = lease.endAsync();
            }
            announce(lease);
        });
    }

    private void onState(Lease.State state) {
        if (state == Lease.State.ENDED) {
            replace();
        }
    }

    private void replace() {
        if (!closed && !calls.core().isClosed()) {
            var unused = grant().whenComplete((lease, error) -> {
                if (error != null) {
                    later(this::replace);
                }
            });
        }
    }

    private void announce(Lease lease) {
        mailbox.execute(() -> {
            try {
                if (lease.state() != Lease.State.ENDED) {
                    onEachLease.accept(lease);
                }
            } catch (TwinlogException e) {
                if (calls.core().isClosed()) {
                    return;
                }
                later(() -> announce(lease));
                if (!isTrouble(e)) {
                    throw e;
                }
            }
        });
    }

    /** Whether the error tells of the cluster's state, and not of a mistake that someone should hear of. */
    private static boolean isTrouble(TwinlogException error) {
        return error.retryable()
                || error instanceof TwinlogException.UnknownOutcome
                || error instanceof TwinlogException.WrongEpoch
                || error instanceof TwinlogException.LeaseEnded;
    }

    private void later(Runnable retry) {
        var unused = calls.after(calls.timing().longestBackoff()).thenRun(retry);
    }

    /** Ends the current lease, and takes no other. */
    @Override
    public void close() {
        calls.await(this::closeAsync);
    }

    /** Yields whether the cluster confirmed the end. */
    public CompletableFuture<Boolean> closeAsync() {
        closed = true;
        calls.driver().execute(() -> calls.core().forget(observer));
        return current().endAsync();
    }

    private final class Closure implements ClientCore.Observer {
        @Override
        public void onNewEpoch(long epoch) {}

        @Override
        public void onClientClosed() {
            current().abandon();
            mailbox.execute(() -> {
                try {
                    if (!closed) {
                        onEachLease.accept(current());
                    }
                } catch (TwinlogException.Closed expected) {
                    // The listener tried to write its rows through the closed client. That is expected here.
                }
            });
        }
    }
}
