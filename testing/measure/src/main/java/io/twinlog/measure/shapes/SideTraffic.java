package io.twinlog.measure.shapes;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.value;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Clients;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.Flow;
import io.twinlog.bench.load.Traffic;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Outcome;
import java.time.Duration;
import java.util.BitSet;

/** The mixed transactions and the ends of leases that a shape runs beside its main stream, at rates of their own. */
final class SideTraffic implements Traffic {
    private static final Duration EMPTY_LEASE = Duration.ofSeconds(10);

    final Counts counts;

    /** The disk rows that the mixed transactions wrote, and those that they may have written. */
    final BitSet events = new BitSet();

    final BitSet doubtfulEvents = new BitSet();

    private final Shape shape;
    private final Twinlog db;
    private final RowStep addition;
    private final Prepared mixed;
    private int arrivals;

    SideTraffic(Shape shape, ShapeTables tables, Twinlog db, Findings wrong) {
        this.shape = shape;
        this.db = db;
        counts = new Counts(shape.counters, wrong);
        Steps steps = new Steps();
        steps.insert(tables.events.name(), with("number", arg(0))).quiet();
        addition = steps.add(tables.counters.name(), with("number", 0), "count", value(1));
        mixed = steps.prepare();
    }

    @Override
    public double arrivalsPerSecond(double rate) {
        return shape.mixedRate + shape.leaseEndRate;
    }

    @Override
    public Call arrive() {
        arrivals++;
        return arrivals % (shape.mixedRate + shape.leaseEndRate) < shape.mixedRate
                ? new Mixed(arrivals)
                : new LeaseEnd();
    }

    @Override
    public Flow flow() {
        return Flow.DISK;
    }

    private final class Mixed extends Call {
        private final int event;
        private long floor;
        private long found;

        Mixed(int event) {
            this.event = event;
        }

        @Override
        protected boolean send() {
            floor = counts.floor(0);
            db.run(mixed, new Arguments().add(event), Clients.answering(this, result -> {
                found = ItemPrograms.countIn(result.row(addition));
                succeed();
            }));
            return true;
        }

        @Override
        protected void check() {
            counts.answered(0, floor, found);
            events.set(event);
        }

        @Override
        protected boolean attemptFailed(ErrorCode code) {
            if (code.outcome() != Outcome.NOT_APPLIED) {
                counts.doubt(0);
                doubtfulEvents.set(event);
            }
            return code.retryable();
        }
    }

    private final class LeaseEnd extends Call {
        @Override
        protected boolean send() {
            var _ = db.leases()
                    .grantAsync(EMPTY_LEASE)
                    .thenCompose(db.leases()::endAsync)
                    .whenComplete((_, error) -> {
                        if (error == null) {
                            succeed();
                        } else {
                            fail(Clients.failure(error));
                        }
                    });
            return true;
        }

        /** The lease had no rows. Were any deleted, the answers about them would show it. */
        @Override
        protected void check() {}

        @Override
        protected boolean attemptFailed(ErrorCode code) {
            return code.retryable();
        }
    }
}
