package io.twinlog.bench.measure;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.sum;
import static io.twinlog.client.Terms.value;

import io.twinlog.client.Arguments;
import io.twinlog.client.Options;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Clients whose calls put twenty rows, and are made again at once after any error. Each call also counts its commit. */
final class Crowd implements AutoCloseable {
    static final int CLIENTS = 36;

    private static final String ROWS = "crowd_rows";
    private static final String COUNTS = "crowd_counts";
    private static final int PUTS = 20;
    private static final int KEYS = 500_000;
    private static final int COUNTERS_PER_CLIENT = 256;
    private static final int FILLER_BYTES = 40;

    private record Member(Twinlog db, AtomicLong answered, AtomicLong unknown) {}

    private final List<Member> members;
    private final Prepared program;
    private final AtomicLong open = new AtomicLong();

    Crowd(Supplier<Options> store) {
        members = Stream.generate(() -> new Member(store.get().connect(), new AtomicLong(), new AtomicLong()))
                .limit(CLIENTS)
                .toList();
        Twinlog db = members.getFirst().db;
        db.tables().create(memoryTable(COUNTS).key("id", ColumnType.INT64).column("commits", ColumnType.INT64));
        db.tables().create(memoryTable(ROWS).key("id", ColumnType.INT64).column("filler", ColumnType.BYTES));
        Steps steps = new Steps();
        steps.add(COUNTS, with("id", arg(0)), "commits", value(1)).quiet();
        for (int i = 0; i < PUTS; i++) {
            steps.put(
                            ROWS,
                            with("id", sum(arg(1), value(i * (long) KEYS / PUTS)))
                                    .and("filler", arg(2)))
                    .quiet();
        }
        program = steps.prepare();
        members.forEach(member -> member.db.tables().schema());
    }

    /** The listener hears whether any attempt was answered. */
    void call(int client, Duration timeout, int attempts, Consumer<Boolean> listener) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        byte[] filler = new byte[FILLER_BYTES];
        random.nextBytes(filler);
        Arguments arguments = new Arguments()
                .add((long) client * COUNTERS_PER_CLIENT + random.nextInt(COUNTERS_PER_CLIENT))
                .add(random.nextLong(KEYS / PUTS))
                .add(filler);
        open.incrementAndGet();
        Member member = members.get(client);
        attempt(member, member.db.withTimeout(timeout), arguments, attempts, listener);
    }

    private void attempt(Member member, Twinlog db, Arguments arguments, int left, Consumer<Boolean> listener) {
        db.run(program, arguments, (_, error) -> {
            if (error == null) {
                member.answered.incrementAndGet();
            } else if (error.outcome() != Outcome.NOT_APPLIED) {
                member.unknown.incrementAndGet();
            }
            if (error != null && left > 1) {
                attempt(member, db, arguments, left - 1, listener);
            } else {
                listener.accept(error == null);
                open.decrementAndGet();
            }
        });
    }

    boolean isIdle() {
        return open.get() == 0;
    }

    /** By client, since the start. */
    long[] answered() {
        return members.stream().mapToLong(member -> member.answered.get()).toArray();
    }

    /** All commits since the start, once it is idle. They must be what each client was told. */
    long countCommits(Consumer<String> wrong) {
        long[] commits = new long[CLIENTS];
        members.getFirst()
                .db
                .reads()
                .list(Scan.of(COUNTS))
                .forEach(row -> commits[(int) row.getLong("id") / COUNTERS_PER_CLIENT] += row.getLong("commits"));
        long total = 0;
        for (int client = 0; client < CLIENTS; client++) {
            Member member = members.get(client);
            long unanswered = commits[client] - member.answered.get();
            if (unanswered < 0 || unanswered > member.unknown.get()) {
                wrong.accept("a client with %d answers and %d unknown outcomes has %d commits"
                        .formatted(member.answered.get(), member.unknown.get(), commits[client]));
            }
            total += commits[client];
        }
        return total;
    }

    @Override
    public void close() {
        members.forEach(member -> member.db.close());
    }
}
