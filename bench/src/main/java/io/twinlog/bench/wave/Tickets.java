package io.twinlog.bench.wave;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.INT64;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Clients;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.Flow;
import io.twinlog.bench.load.TableLoader;
import io.twinlog.bench.load.Traffic;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TableDefinition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Memory rows that expire. Each call writes a new one, and looks for one that is near its end and must still be there. */
final class Tickets implements Traffic {
    /** A node's clock may run that much faster than the driver's. */
    private static final double SURE_SHARE_OF_LIFE = 0.9;

    private static final double PROBED_SHARE_OF_LIFE = 0.8;

    /** @param sentNanos of its first attempt */
    private record Ticket(long number, long epoch, long sentNanos) {
        long age() {
            return System.nanoTime() - sentNanos;
        }
    }

    private final WaveOptions options;
    private final Clients clients;
    private final Findings wrong;
    private final Duration life;
    private final TableDefinition table;
    private final RowStep probe;
    private final Prepared program;
    private final Queue<Ticket> written = new ArrayDeque<>();
    private long lastNumber;

    /** Empties the table. */
    Tickets(WaveOptions options, Clients clients, Findings wrong, Consumer<String> progress) {
        this.options = options;
        this.clients = clients;
        this.wrong = wrong;
        life = Duration.ofMillis(options.expiringMs);
        table = memoryTable(Objects.requireNonNullElse(options.tablePrefix, "wave_") + "tickets")
                .key("number", INT64)
                .unordered()
                .build();
        new TableLoader(clients.operator(), progress).createEmpty(List.of(table));
        Steps steps = new Steps();
        steps.put(table.name(), with("number", arg(0))).ttl(life).quiet();
        probe = steps.get(table.name(), with("number", arg(1)));
        program = steps.prepare();
    }

    @Override
    public double arrivalsPerSecond(double rate) {
        return options.expiringRate;
    }

    @Override
    public Call arrive() {
        while (!written.isEmpty() && written.element().age() > life.toNanos() * PROBED_SHARE_OF_LIFE) {
            written.remove();
        }
        return new Issue(++lastNumber, written.peek());
    }

    @Override
    public Flow flow() {
        return Flow.EXPIRING;
    }

    /** With no call open. */
    void verifyAllGo(Duration grace) {
        Scan all = Scan.of(table.name()).limit(1);
        if (!Waiting.until(() -> clients.operator().reads().scan(all).rows().isEmpty(), life.plus(grace))) {
            wrong.add("rows of " + table.name() + " outlived their time by " + grace.toSeconds() + " s");
        }
    }

    private final class Issue extends Call {
        private final long number;
        private final @Nullable Ticket earlier;
        private final long sentNanos = System.nanoTime();
        private long epoch;
        private boolean found;

        Issue(long number, @Nullable Ticket earlier) {
            this.number = number;
            this.earlier = earlier;
        }

        @Override
        public int broker() {
            return (int) (number % options.brokers);
        }

        @Override
        protected boolean send() {
            long sought = earlier == null ? number : earlier.number;
            clients.broker(broker()).run(program, reusedArguments().add(number).add(sought), this);
            return true;
        }

        @Override
        protected void read(Result given) {
            epoch = given.epoch();
            found = given.row(probe).isPresent();
        }

        @Override
        protected void check() {
            if (!found
                    && earlier != null
                    && earlier.epoch == epoch
                    && earlier.age() < life.toNanos() * SURE_SHARE_OF_LIFE) {
                wrong.add("ticket " + earlier.number + " was gone before its time");
            }
            written.add(new Ticket(number, epoch, sentNanos));
        }

        @Override
        protected boolean attemptFailed(ErrorCode code) {
            return code.retryable();
        }

        @Override
        public String toString() {
            return "ticket " + number;
        }
    }
}
