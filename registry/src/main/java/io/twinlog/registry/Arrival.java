package io.twinlog.registry;

import io.twinlog.client.Arguments;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The moment at which a device came. Its admission counts from then, so a slow broker does not displace its next connection. */
public final class Arrival {
    private static final long ANSWER_NANOS = Duration.ofMinutes(1).toNanos();

    private static final long LEAST_PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long LEAST_PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

    final Registry registry;
    final Version seen;
    final long time;
    /** See {@link #inTurn}. Zero if it has none. */
    final long turn;

    final @Nullable Claimant claimant;

    Arrival(Registry registry) {
        this(registry, registry.seen.latest(), registry.threads.now(), 0, null);
    }

    private Arrival(Registry registry, Version seen, long time, long turn, @Nullable Claimant claimant) {
        this.turn = turn;
        this.registry = registry;
        this.seen = seen;
        this.time = time;
        this.claimant = claimant;
    }

    /**
     * The same arrival, for this user. Unless it is entitled to the ID, it treats another user's connection as {@link
     * #admitIfFreeAsync} treats any.
     *
     * @throws IllegalStateException unless the registry keeps IDs {@linkplain Registry.Builder#byUser by user}
     */
    public Arrival as(Claimant user) {
        if (!registry.programs.byUser) {
            throw new IllegalStateException("only a registry that was opened with byUser() can admit as a user");
        }
        return new Arrival(registry, seen, time, turn, user);
    }

    /**
     * The same arrival, with its number in the order in which this broker's devices came, from one. However late it is admitted, it may
     * displace a connection of this registry that came before it.
     */
    public Arrival inTurn(long number) {
        return new Arrival(registry, seen, time, number, claimant);
    }

    /** A device that had waited for long before it got its turn may have come first all the same. */
    boolean isAfter(Registration owner) {
        return owner.turn != 0 && owner.turn < turn && owner.cameAt - time <= promptNanos();
    }

    /**
     * The same arrival, which may displace the ID's present owner however late it is admitted. Call it before a long wait. It gives
     * this arrival unchanged if the cluster does not answer promptly.
     */
    public CompletableFuture<Arrival> noteOwnerAsync(String clientId) {
        CompletableFuture<Arrival> noted = registry.threads.newFuture();
        registry.db.run(
                registry.programs.look,
                Arguments.of(clientId),
                (result, error) -> noted.complete(
                        result != null && isPrompt()
                                ? new Arrival(registry, result.version(), time, turn, claimant)
                                : this));
        return noted;
    }

    /** The same arrival, for a device that has waited this long by now, part of it before the registry heard of it. */
    public Arrival backdated(Duration waited) {
        long came = registry.threads.now() - waited.toNanos();
        if (came - time >= 0) {
            return this;
        }
        return new Arrival(
                registry, time - came <= promptNanos() ? seen : registry.seen.at(came), came, turn, claimant);
    }

    /** Whether the device has waited so long that it may have given up, and then caused this version elsewhere. */
    public boolean mayBeOvertakenBy(Version version) {
        return version.compareTo(seen) > 0
                && registry.threads.now() - time > Math.max(LEAST_PATIENCE_NANOS, promptNanos());
    }

    /** A device that has waited for longer may have given up, so an owner that is new by then may be the device itself. */
    boolean isPrompt() {
        return registry.threads.now() - time <= promptNanos();
    }

    private long promptNanos() {
        return Math.max(LEAST_PROMPT_NANOS, registry.timeoutNanos / 10);
    }

    /**
     * Like {@link Registry#admitAsync}, but it waits at least a minute for the answer. A device that is refused in doubt may
     * yet displace the ID's owner, and then neither has it.
     */
    public CompletableFuture<Admission> admitAsync(String clientId, Arguments arguments, Listener listener) {
        return admit(false, clientId, arguments, listener);
    }

    /**
     * Like {@link #admitAsync}, but it displaces nobody. It waits a second or two for the ID's release, and then fails as aborted.
     * If the ID only seemed free, as when its owner's broker was paused, this connection is displaced once that one is back.
     */
    public CompletableFuture<Admission> admitIfFreeAsync(String clientId, Arguments arguments, Listener listener) {
        return admit(true, clientId, arguments, listener);
    }

    private CompletableFuture<Admission> admit(
            boolean yields, String clientId, Arguments arguments, Listener listener) {
        return new Admitting(this, Math.max(ANSWER_NANOS, registry.timeoutNanos), yields, clientId, arguments, listener)
                .start();
    }
}
