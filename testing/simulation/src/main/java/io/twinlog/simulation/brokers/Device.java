package io.twinlog.simulation.brokers;

import io.twinlog.protocol.Version;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Registration;
import org.jspecify.annotations.Nullable;

/** One connection, and all that its broker has been told about it. */
final class Device {
    final String clientId;
    final Broker broker;
    final boolean allowed;
    final long askedAt;

    long answeredAt = Long.MAX_VALUE;
    /** False only if the broker was told that the admission had no effect. */
    boolean mayHaveDisplaced;

    @Nullable
    Version admittedAt;

    @Nullable
    Registration registration;

    @Nullable
    Loss loss;

    long lostAt;
    boolean released;

    Device(String clientId, Broker broker, boolean allowed, long askedAt) {
        this.clientId = clientId;
        this.broker = broker;
        this.allowed = allowed;
        this.askedAt = askedAt;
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
        return (admittedAt != null && loser.admittedAt != null)
                ? admittedAt.compareTo(loser.admittedAt) > 0
                : answeredAt >= loser.askedAt;
    }

    @Override
    public String toString() {
        return "%s on %s as %s, admitted at %s, loss %s".formatted(clientId, broker, registration, admittedAt, loss);
    }
}
