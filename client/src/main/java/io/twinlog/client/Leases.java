package io.twinlog.client;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Grants leases. Most callers want {@link #hold} or {@link #keep}; the calls by id are for those who renew on another's behalf. */
public final class Leases {
    private final Calls calls;

    Leases(Calls calls) {
        this.calls = calls;
    }

    /** A new lease that renews itself. The listener hears each change of its state, and may block. */
    public Lease hold(Duration ttl, Consumer<Lease.State> listener) {
        return calls.await(() -> holdAsync(ttl, listener));
    }

    public CompletableFuture<Lease> holdAsync(Duration ttl, Consumer<Lease.State> listener) {
        return grantHeld(ttl, listener, lease -> {});
    }

    /** The lease is handed over before its listener can hear anything. */
    CompletableFuture<Lease> grantHeld(Duration ttl, Consumer<Lease.State> listener, Consumer<Lease> handOver) {
        long requestedAt = calls.timing().wary();
        return grantAsync(ttl).thenApply(id -> {
            Lease lease = new Lease(calls, id, ttl, requestedAt, listener);
            handOver.accept(lease);
            return lease.start();
        });
    }

    /**
     * Holds a lease, and takes a new one whenever it ends. The listener gets each, the first included, and should write
     * the holder's rows under it. It may block. If it throws a {@link TwinlogException}, it is soon called again.
     * This returns after the listener's first call.
     *
     * <p>If the client is closed first, as when its embedded node ends, the listener gets one last call, with a lease that
     * has ended. The holder must then give up whatever its rows stood for.
     */
    public StandingLease keep(Duration ttl, Consumer<Lease> onEachLease) {
        return calls.await(() -> keepAsync(ttl, onEachLease));
    }

    public CompletableFuture<StandingLease> keepAsync(Duration ttl, Consumer<Lease> onEachLease) {
        return StandingLease.open(calls, ttl, onEachLease);
    }

    /** A lease that ends after its TTL unless it is renewed. */
    public CompletableFuture<LeaseId> grantAsync(Duration ttl) {
        int ttlMs = (int) Math.max(-1, Math.min(ttl.toMillis(), Integer.MAX_VALUE));
        return calls.call(new Command.GrantLease(ttlMs)).thenApply(result -> new LeaseId(result.version()));
    }

    /** Yields the TTL. The lease lasts at least that long from the moment of this call. */
    public CompletableFuture<Duration> renewAsync(LeaseId id) {
        return calls.call(new Command.RenewLease(id))
                .thenApply(result -> Duration.ofMillis(new ByteSource(result.encoded()).readVarLong()));
    }

    public CompletableFuture<Version> endAsync(LeaseId id) {
        return calls.call(new Command.EndLease(id)).thenApply(Result::version);
    }
}
