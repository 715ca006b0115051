package io.twinlog.bench.wave;

import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Value;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One broker's time under one lease in one epoch. When it ends, the devices that it admitted are displaced. */
final class Tenancy {
    final int id;
    final int broker;
    final long epoch;

    /** Null if the wave runs without leases. */
    final @Nullable LeaseId lease;

    /** The lease as a program's argument. */
    final Value leaseValue;

    private final BooleanSupplier leaseInDoubt;
    volatile boolean ended;

    Tenancy(int id, int broker, long epoch, @Nullable LeaseId lease, BooleanSupplier leaseInDoubt) {
        this.id = id;
        this.broker = broker;
        this.epoch = epoch;
        this.lease = lease;
        leaseValue = lease == null ? Value.NULL : lease.toValue();
        this.leaseInDoubt = leaseInDoubt;
    }

    /** As a stored row names its lease. */
    long leaseNumber() {
        return lease == null ? 0 : lease.granted().position();
    }

    /** Whether the store may have deleted its rows. The holder of a lease must always be the first to know. */
    boolean mayHaveLapsed() {
        return ended || leaseInDoubt.getAsBoolean();
    }
}
