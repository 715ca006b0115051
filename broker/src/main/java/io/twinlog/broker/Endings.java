package io.twinlog.broker;

import io.twinlog.client.TwinlogException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts a broker's refusals and disconnections, and remembers the latest. They stay in its heap until somebody {@linkplain Inquiries
 * asks}, so a flood writes nothing to Twinlog, and those of an outage are not lost. Safe on any thread.
 */
public final class Endings {
    private static final int CAUSES = Cause.values().length;

    private final LongSupplier nanoTime;
    private final LongAdder admissions = new LongAdder();
    private final AtomicLongArray counts = new AtomicLongArray(Ending.Kind.values().length * CAUSES);

    private final EndingLog disconnections = new EndingLog(Ending.Kind.DISCONNECTION, 16 << 20);
    private final EndingLog refusals = new EndingLog(Ending.Kind.REFUSAL, 4 << 20);

    /** Strangers can cause these at will, so they push no others out. */
    private final EndingLog failedLogins = new EndingLog(Ending.Kind.REFUSAL, 4 << 20);

    Endings(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    public long admissions() {
        return admissions.sum();
    }

    public long count(Ending.Kind kind, Cause cause) {
        return counts.get(slotOf(kind, cause));
    }

    private static int slotOf(Ending.Kind kind, Cause cause) {
        return kind.ordinal() * CAUSES + cause.ordinal();
    }

    /** For a broker that has no {@link Connection}s. */
    public void noteAdmission() {
        admissions.increment();
    }

    /**
     * The same.
     *
     * @param login null if it did not get that far
     */
    public void noteRefusal(Request device, @Nullable Login login, Throwable failure) {
        noteFailure(Ending.Kind.REFUSAL, device, login, failure);
    }

    void noteFailure(Ending.Kind kind, Request device, @Nullable Login login, Throwable failure) {
        Throwable error = TwinlogException.unwrap(failure);
        Cause cause = error instanceof Denied denied && login != null
                ? Cause.of(denied.reason(), login)
                : error instanceof CancellationException ? Cause.GAVE_UP : Cause.UNAVAILABLE;
        boolean saysMore =
                cause == Cause.BAD_ID || cause == Cause.ID_IN_USE || cause == Cause.LIMIT || cause == Cause.UNAVAILABLE;
        note(kind, device, login, cause, saysMore ? error.getMessage() : null);
    }

    void note(Ending.Kind kind, Request device, @Nullable Login login, Cause cause, @Nullable String detail) {
        counts.incrementAndGet(slotOf(kind, cause));
        boolean wasAccepted = login != null && (login.grant != null || login.isExternal);
        EndingLog log = kind == Ending.Kind.DISCONNECTION ? disconnections : wasAccepted ? refusals : failedLogins;
        log.add(device, login == null ? null : login.tenant(), cause, detail, nanoTime.getAsLong());
    }

    /**
     * The latest of each log.
     *
     * @param tenant leaves out those of other tenants, but not those that have none
     */
    List<Ending> of(String clientId, @Nullable String tenant) {
        return Stream.of(disconnections, refusals, failedLogins)
                .flatMap(log -> log
                        .latest(
                                clientId,
                                ending -> tenant == null || ending.tenant() == null || tenant.equals(ending.tenant()),
                                nanoTime.getAsLong())
                        .stream())
                .toList();
    }
}
