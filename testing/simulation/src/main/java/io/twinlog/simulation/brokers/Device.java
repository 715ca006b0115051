package io.twinlog.simulation.brokers;

import static io.twinlog.simulation.world.Time.SECOND;
import static java.util.Objects.requireNonNull;

import io.twinlog.protocol.Version;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Registration;
import org.jspecify.annotations.Nullable;

/** One connection, and all that its broker has been told about it. */
final class Device {
    /** An admission must not displace a connection that asked more than this after it. */
    private static final long PROMPT = SECOND;

    final String clientId;
    final Broker broker;
    final boolean allowed;

    long askedAt = Long.MAX_VALUE;
    long answeredAt = Long.MAX_VALUE;
    /** False only if the broker was told that the admission had no effect. */
    boolean mayHaveDisplaced;

    @Nullable
    Version admittedAt;

    @Nullable
    Registration registration;

    /** The connection that its admission found with the ID. */
    @Nullable
    String displaced;

    @Nullable
    Loss loss;

    long lostAt;
    boolean released;

    Device(String clientId, Broker broker, boolean allowed) {
        this.clientId = clientId;
        this.broker = broker;
        this.allowed = allowed;
        this.mayHaveDisplaced = allowed;
    }

    boolean isConnected() {
        return registration != null && loss == null && !released && broker.task.alive();
    }

    /** Whether this one's admission gives a right to drop the other. */
    boolean mayHaveBeaten(Device loser) {
        if (this == loser || !clientId.equals(loser.clientId) || !mayHaveDisplaced || askedAt > loser.lostAt) {
            return false;
        }
        boolean prompt = loser.askedAt <= askedAt + PROMPT;
        if (admittedAt == null) {
            return prompt && loser.askedAt <= Math.min(answeredAt, broker.diedAt);
        }
        // A live connection that found the ID free keeps it, however long it waited.
        String beaten = requireNonNull(loser.registration).connection();
        return admittedAt.compareTo(requireNonNull(loser.admittedAt)) > 0 && (prompt || !beaten.equals(displaced));
    }

    @Override
    public String toString() {
        return "%s on %s as %s, admitted at %s, loss %s".formatted(clientId, broker, registration, admittedAt, loss);
    }
}
