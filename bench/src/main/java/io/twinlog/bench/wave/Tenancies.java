package io.twinlog.bench.wave;

import io.twinlog.protocol.LeaseId;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Every {@link Tenancy} of a run, shared by its threads. */
final class Tenancies {
    /** Devices start out displaced from this one, so loading them is the same work as bringing them back. */
    static final int BEFORE_START = 0;

    private final List<Tenancy> all = new CopyOnWriteArrayList<>();
    private volatile int endings;
    private volatile long epoch;
    private volatile int resets;

    Tenancies() {
        end(begin(0, 0, null, () -> false));
    }

    synchronized Tenancy begin(int broker, long inEpoch, @Nullable LeaseId lease, BooleanSupplier leaseInDoubt) {
        enter(inEpoch);
        Tenancy tenancy = new Tenancy(all.size(), broker, inEpoch, lease, leaseInDoubt);
        tenancy.ended = inEpoch < epoch;
        all.add(tenancy);
        return tenancy;
    }

    synchronized void end(Tenancy tenancy) {
        if (!tenancy.ended) {
            tenancy.ended = true;
            endings = endings + 1;
        }
    }

    /** Ends the tenancies of all earlier epochs. */
    synchronized void enter(long newEpoch) {
        if (newEpoch > epoch) {
            resets = epoch == 0 ? 0 : resets + 1;
            epoch = newEpoch;
            all.forEach(this::end);
        }
    }

    Tenancy get(int id) {
        return all.get(id);
    }

    List<Tenancy> inEpoch(long wanted) {
        return all.stream().filter(tenancy -> tenancy.epoch == wanted).toList();
    }

    /** Changes whenever a tenancy ends. */
    int endings() {
        return endings;
    }

    long epoch() {
        return epoch;
    }

    int resets() {
        return resets;
    }
}
