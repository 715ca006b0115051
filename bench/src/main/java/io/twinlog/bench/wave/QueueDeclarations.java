package io.twinlog.bench.wave;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Clients;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.Names;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Outcome;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The mixed transactions: each writes a queue on disk and its owner in memory, both marked with its own number. */
final class QueueDeclarations {
    static final long NEVER = 0;

    private final WaveOptions options;
    private final Brokers brokers;
    private final Tenancies tenancies;
    private final Findings wrong;
    private final Names names;
    private final Prepared program;
    private final RowStep ownerStep;
    private final long[] declarations;
    private final int[] tenancyIds;
    private final BitSet open = new BitSet();
    private final BitSet doubtful = new BitSet();
    private long lastNumber;

    QueueDeclarations(WaveOptions options, WaveTables tables, Brokers brokers, Tenancies tenancies, Findings wrong) {
        this.options = options;
        this.brokers = brokers;
        this.tenancies = tenancies;
        this.wrong = wrong;
        names = options.names();
        declarations = new long[options.queues];
        tenancyIds = new int[options.queues];

        Steps steps = new Steps();
        steps.put(
                        tables.queues.name(),
                        with("name", arg(0)).and("declaration", arg(1)).and("filler", arg(2)))
                .quiet();
        ownerStep = steps.put(tables.queueOwners.name(), with("name", arg(0)).and("connection", arg(3)));
        if (!options.noLeases) {
            ownerStep.lease(arg(4));
        }
        program = steps.prepare();
    }

    /** Null if the queue whose turn it is has a declaration open, which takes very few queues. */
    @Nullable
    Call next() {
        int queue = (int) (lastNumber++ % options.queues);
        if (open.get(queue)) {
            return null;
        }
        open.set(queue);
        return new Declaration(queue, lastNumber);
    }

    long declaration(int queue) {
        return declarations[queue];
    }

    Tenancy tenancy(int queue) {
        return tenancies.get(tenancyIds[queue]);
    }

    boolean isDoubtful(int queue) {
        return doubtful.get(queue);
    }

    private final class Declaration extends Call {
        private final int queue;
        private final long number;
        private Tenancy tenancy = tenancies.get(Tenancies.BEFORE_START);
        private long previous;

        Declaration(int queue, long number) {
            this.queue = queue;
            this.number = number;
        }

        @Override
        protected boolean send() {
            Tenancy current = brokers.tenancy((int) (number % options.brokers));
            if (current == null) {
                return false;
            }
            tenancy = current;
            Arguments arguments = new Arguments()
                    .add(Names.name(queue))
                    .add(number)
                    .add(names.filler(number, options.queueBytes))
                    .add(names.connectionId(queue, number))
                    .add(current.leaseValue);
            brokers.clientOf(current).run(program, arguments, Clients.answering(this, result -> {
                previous = result.row(ownerStep)
                        .map(row -> names.connectionIn(row.getBytes("connection"), queue))
                        .orElse(NEVER);
                succeed();
            }));
            return true;
        }

        @Override
        protected void check() {
            Tenancy holder = tenancy(queue);
            long owner = holder.epoch == tenancy.epoch ? declarations[queue] : NEVER;
            if (previous != owner && !(previous == NEVER && holder.mayHaveLapsed()) && !isDoubtful(queue)) {
                wrong.add(this + " found the owner of declaration " + previous + ", not of " + owner);
            }
            declarations[queue] = number;
            tenancyIds[queue] = tenancy.id;
            open.clear(queue);
        }

        /** Any other failure, even across a reset, must have left the queue as it was. */
        @Override
        protected boolean attemptFailed(ErrorCode code) {
            if (code.outcome() == Outcome.UNKNOWN) {
                doubtful.set(queue);
            }
            brokers.failed(tenancy, code);
            return Gateway.mayRetry(code);
        }

        @Override
        protected void abandoned() {
            open.clear(queue);
        }

        @Override
        public String toString() {
            return "declaration " + number + " of queue " + queue;
        }
    }
}
