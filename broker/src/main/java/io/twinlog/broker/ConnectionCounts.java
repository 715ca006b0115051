package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Arguments;
import io.twinlog.client.ClientThreads;
import io.twinlog.client.Columns;
import io.twinlog.client.Lease;
import io.twinlog.client.Prepared;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.registry.Registry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds users and tenants to their limits on connections, across brokers. Its state belongs to the client's event thread.
 *
 * <p>For each subject with a limit, each broker keeps one row under its lease, with the number of its own connections. It always
 * writes the whole number, so a count cannot drift. To admit, it raises its number and reads the others in one transaction, and
 * lowers it again if the sum is too high. See journal/broker-rules.md.
 */
final class ConnectionCounts {
    private static final int BATCH = 256;
    private static final int MOST_BROKERS = 10_000;
    private static final int OWN_ARGUMENTS = 4;
    private static final long UNKNOWN = -1;

    /** The place of a device that has just left another broker is free by then. */
    private static final long SECOND_TRY_NANOS = Duration.ofMillis(100).toNanos();

    /** Writes this broker's number, reads all brokers', and finds the owners of some client IDs. */
    private record Exchange(Prepared program, RangeStep counts, List<RowStep> owners) {}

    private static final class Count {
        final Queue<Place> waiting = new ArrayDeque<>(1);
        long held;
        long written;
        boolean isBusy;
        int failures;
    }

    /** One connection's part in a count. */
    final class Place {
        /** Also completes if the place is given back first, as when the limit is lifted. */
        final CompletableFuture<Boolean> granted = new CompletableFuture<>();

        private final Subject subject;
        private final long limit;
        private final String clientId;
        private final long askedAt = threads.now();
        private boolean isHeld;
        private boolean wasRefused;

        private Place(Subject subject, long limit, String clientId) {
            this.subject = subject;
            this.limit = limit;
            this.clientId = clientId;
        }

        void giveBack() {
            change(subject, count -> {
                count.held -= isHeld ? 1 : 0;
                isHeld = false;
                granted.complete(false);
            });
        }

        private void hold(Count count) {
            isHeld = true;
            count.held++;
            granted.complete(true);
        }
    }

    private final Twinlog db;
    private final ClientThreads threads;
    private final Registry registry;
    private final CompletableFuture<?> registryEnded;
    private final String table;
    private final Runnable onMissingTable;
    private final Map<Subject, Count> counts = new HashMap<>();
    private final Map<Integer, Exchange> exchanges = new HashMap<>();

    ConnectionCounts(Twinlog db, Registry registry, String tables, Runnable onMissingTable) {
        this.onMissingTable = onMissingTable;
        this.db = db;
        this.threads = db.threads();
        this.registry = registry;
        this.registryEnded = registry.ended().toCompletableFuture();
        this.table = definition(tables).name();
        registry.onNewLease(this::writeAllAgain);
    }

    static TableDefinition definition(String tables) {
        return memoryTable(tables + "_counts")
                .key("subject", STRING)
                .key("lease", STRING)
                .column("connections", INT64)
                .unordered()
                .build();
    }

    /** A connection that would displace one of the same subject needs no room. */
    Place ask(Subject subject, long limit, String clientId) {
        Place place = new Place(subject, limit, clientId);
        change(subject, count -> count.waiting.add(place));
        return place;
    }

    /** For a connection that is open already, whatever the limit. */
    Place take(Subject subject) {
        Place place = new Place(subject, Long.MAX_VALUE, "");
        change(subject, place::hold);
        return place;
    }

    void writeAllAgain() {
        threads.execute(() -> new HashMap<>(counts).forEach((subject, count) -> {
            count.written = UNKNOWN;
            flush(subject, count);
        }));
    }

    private void change(Subject subject, Consumer<Count> change) {
        threads.execute(() -> {
            Count count = counts.computeIfAbsent(subject, first -> new Count());
            change.accept(count);
            flush(subject, count);
        });
    }

    private void flush(Subject subject, Count count) {
        if (count.isBusy) {
            return;
        } else if (count.waiting.isEmpty() && count.held == count.written) {
            if (count.held == 0) {
                counts.remove(subject, count);
            }
            return;
        }
        List<Place> batch = Stream.generate(count.waiting::remove)
                .limit(Math.min(BATCH, count.waiting.size()))
                .toList();
        // Sizes that are powers of two keep the programs few.
        Exchange exchange = exchanges.computeIfAbsent(
                batch.isEmpty() ? 0 : Integer.highestOneBit(2 * batch.size() - 1), this::prepare);
        long claimed = count.held + batch.size();
        Lease lease = registry.lease();
        Arguments arguments =
                Arguments.of(subject.key(), lease.id().toString()).add(lease).add(claimed);
        for (int i = 0; i < exchange.owners.size(); i++) {
            arguments.add(i < batch.size() && Rows.fitsAKey(batch.get(i).clientId) ? batch.get(i).clientId : "");
        }
        count.isBusy = true;
        count.written = claimed;
        db.inEpoch(lease.epoch()).run(exchange.program, arguments, (result, error) -> {
            if (result != null) {
                long others = result.page(exchange.counts).rows().stream()
                                .mapToLong(row -> row.getLong("connections"))
                                .sum()
                        - claimed;
                for (int i = 0; i < batch.size(); i++) {
                    judge(batch.get(i), count, others, result.row(exchange.owners.get(i)));
                }
                count.failures = 0;
                count.isBusy = false;
                flush(subject, count);
            } else if (error != null) {
                onFailure(subject, count, batch, error);
            }
        });
    }

    private void judge(Place place, Count count, long others, Optional<Row> owner) {
        if (place.granted.isDone()) {
            return;
        } else if (others + count.held < place.limit
                || owner.map(Device::of)
                        .filter(device -> device.isOf(place.subject))
                        .isPresent()) {
            place.hold(count);
        } else if (place.wasRefused) {
            place.granted.completeExceptionally(new Denied(
                    Denied.Reason.LIMIT,
                    Failure.quote(place.subject.key()) + " has reached its limit of " + place.limit + " connections"));
        } else {
            place.wasRefused = true;
            threads.after(SECOND_TRY_NANOS, () -> change(place.subject, later -> later.waiting.add(place)));
        }
    }

    private void onFailure(Subject subject, Count count, List<Place> batch, TwinlogException error) {
        count.written = UNKNOWN;
        count.waiting.addAll(batch);
        if (error.code() == ErrorCode.NO_SUCH_TABLE) {
            onMissingTable.run();
        }
        boolean isOver = db.isClosed() || registryEnded.isDone() || error.code() == ErrorCode.TOO_LARGE;
        for (Place place : List.copyOf(count.waiting)) {
            if (isOver || threads.now() - place.askedAt > db.timeout().toNanos() / 2) {
                place.granted.completeExceptionally(error);
            }
        }
        count.waiting.removeIf(place -> place.granted.isDone());
        if (isOver) {
            count.isBusy = false;
            return;
        }
        threads.backOff(count.failures++, () -> {
            count.isBusy = false;
            flush(subject, count);
        });
    }

    private Exchange prepare(int clientIds) {
        Steps steps = new Steps();
        Columns own = with("subject", arg(0)).and("lease", arg(1));
        steps.when(
                equal(arg(3), value(0)),
                () -> steps.delete(table, own).quiet(),
                () -> steps.put(table, own.and("connections", arg(3)))
                        .lease(arg(2))
                        .quiet());
        RangeStep all =
                steps.scan(Scan.of(table).prefix(with("subject", arg(0))).limit(MOST_BROKERS));
        List<RowStep> owners = IntStream.range(0, clientIds)
                .mapToObj(i -> steps.get(registry.clientsTable(), with("id", arg(OWN_ARGUMENTS + i))))
                .toList();
        return new Exchange(steps.prepare(), all, owners);
    }
}
