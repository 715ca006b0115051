package io.twinlog.client;

import io.twinlog.client.internal.Alarm;
import io.twinlog.client.internal.ClientCore;
import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A lease that renews itself. The memory rows written under it go when it ends. */
public final class Lease implements AutoCloseable {
    public enum State {
        HELD,
        /** No renewal has been confirmed for nearly a TTL, so the cluster may end it. It can become held again. */
        IN_DOUBT,
        /** The lease has ended for good. It expired, was closed, or went with its epoch. */
        ENDED
    }

    private static final int RENEWALS_PER_TTL = 4;
    /**
     * The share of the TTL for which a lease is trusted. The rest allows for a late timer, and for a clock that runs
     * slower than the node's.
     */
    private static final double TRUSTED_SHARE = 0.9;

    /** A timer stands still while the machine is suspended, so this is how late the listener may hear of that. */
    private static final long LONGEST_NAP_NANOS = 100 * Timing.MS;

    private final Calls calls;
    private final LeaseId id;
    /** The id as a program takes it. */
    final Value value;

    private final long ttlNanos;
    private final Consumer<State> listener;
    private final Mailbox mailbox;
    private final Alarm alarm;
    private final ClientCore.Observer observer = new Fate();

    // This time is by Timing.wary, which counts a suspension of the machine.
    private volatile long trustedUntil;
    private volatile boolean ended;
    // The rest belongs to the event thread.
    private State announced = State.HELD;
    private long renewAt;
    private boolean renewing;

    /** Time counts from before the request was sent, so the holder's doubt comes before the node's verdict. */
    Lease(Calls calls, LeaseId id, Duration ttl, long requestedAt, Consumer<State> listener) {
        this.calls = calls;
        this.id = id;
        this.value = id.toValue();
        this.ttlNanos = Duration.ofMillis(ttl.toMillis()).toNanos();
        this.listener = listener;
        this.mailbox = new Mailbox(calls.driver());
        this.alarm = new Alarm(calls.driver(), calls.timing(), this::tend);
        confirmedAsOf(requestedAt);
    }

    Lease start() {
        calls.driver().execute(() -> {
            calls.core().observe(observer);
            observer.onNewEpoch(calls.core().epoch());
        });
        return this;
    }

    public LeaseId id() {
        return id;
    }

    public long epoch() {
        return id.granted().epoch();
    }

    /** Read from the clock, so it is right even straight after a pause or a suspension, before the listener has run. */
    public State state() {
        return ended ? State.ENDED : calls.timing().wary() < trustedUntil ? State.HELD : State.IN_DOUBT;
    }

    public boolean isHeld() {
        return state() == State.HELD;
    }

    private void confirmedAsOf(long requestedAt) {
        trustedUntil = requestedAt + (long) (ttlNanos * TRUSTED_SHARE);
        renewAt = requestedAt + ttlNanos / RENEWALS_PER_TTL;
    }

    private void tend() {
        State state = state();
        if (state != announced) {
            announced = state;
            mailbox.execute(() -> listener.accept(state));
        }
        if (state == State.ENDED) {
            calls.core().forget(observer);
            return;
        }
        long now = calls.timing().wary();
        if (state == State.HELD) {
            ringIn(trustedUntil - now);
        }
        if (!renewing && now >= renewAt) {
            renewing = true;
            Callback answer = (result, error) -> onRenewal(now, error);
            calls.submit(
                    new Command.RenewLease(id),
                    null,
                    false,
                    calls.inEpoch(epoch()).terms(),
                    answer);
        } else if (!renewing) {
            ringIn(renewAt - now);
        }
    }

    private void ringIn(long nanos) {
        alarm.ringBy(calls.timing().now() + Math.min(nanos, LONGEST_NAP_NANOS));
    }

    private void onRenewal(long requestedAt, @Nullable TwinlogException error) {
        renewing = false;
        if (error == null) {
            confirmedAsOf(requestedAt);
        } else if (error.code() == ErrorCode.LEASE_ENDED || error.code() == ErrorCode.WRONG_EPOCH) {
            ended = true;
        } else {
            renewAt = calls.timing().wary() + calls.timing().backoff(RENEWALS_PER_TTL);
        }
        tend();
    }

    /** Stops renewing and ends the lease, so that its rows go now. Yields whether the cluster confirmed that. */
    public CompletableFuture<Boolean> endAsync() {
        abandon();
        return calls.inEpoch(0).call(new Command.EndLease(id)).handle((result, error) -> error == null);
    }

    /** Stops renewing. The cluster ends the lease when its TTL has passed. */
    public void abandon() {
        ended = true;
        calls.driver().execute(this::tend);
    }

    /** Waits for {@link #endAsync}. If the cluster cannot be told, the lease runs out by itself. */
    @Override
    public void close() {
        calls.await(this::endAsync);
    }

    @Override
    public String toString() {
        return "Lease[" + id + ", " + state() + "]";
    }

    private final class Fate implements ClientCore.Observer {
        @Override
        public void onNewEpoch(long newest) {
            if (newest > epoch()) {
                ended = true;
            }
            tend();
        }

        @Override
        public void onClientClosed() {
            ended = true;
            tend();
        }
    }
}
