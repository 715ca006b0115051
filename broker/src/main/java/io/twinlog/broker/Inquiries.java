package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks every broker for the {@link Endings} of one client ID.
 *
 * <p>A question is a row in a memory table that all brokers watch. Each answers with a row that says so, and one for each ending. The
 * asker deletes them all, and they expire if it dies. See journal/device-history.md.
 *
 * @param tables what the tables' names start with
 */
public record Inquiries(Twinlog db, String tables) {
    /** In place of an inquiry's ID, which is then in the next column. */
    private static final String QUESTIONS = "";

    private static final Duration KEPT = Duration.ofSeconds(10);
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final long FIRST_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    public enum State {
        ANSWERED,
        /** Its lease lasts, but it has not answered in time. */
        SILENT,
        /** Its lease has ended since the last reset. */
        GONE
    }

    /** @param uptime null unless it has answered. It remembers nothing from before */
    public record Answer(
            String broker, State state, @Nullable Duration uptime, List<Ending> endings) {}

    static TableDefinition definition(String tables) {
        return memoryTable(tables + "_inquiries")
                .key("inquiry", STRING)
                .key("by", STRING)
                .key("part", INT64)
                .column("client", STRING)
                .column("kind", STRING)
                .column("cause", STRING)
                .column("message", STRING)
                .column("user", STRING)
                .column("tenant", STRING)
                .column("address", STRING)
                .column("ageMs", INT64)
                .build();
    }

    private String table() {
        return definition(tables).name();
    }

    private static Columns key(String inquiry, String by, long part) {
        return with("inquiry", inquiry).and("by", by).and("part", part);
    }

    /**
     * One answer for each broker that has joined since the last reset, by name. It blocks, for a second if one is silent.
     *
     * @param tenant see {@link Endings#of}
     */
    public List<Answer> ask(String clientId, @Nullable String tenant) {
        if (db.tables().schema().find(table()).isEmpty()) {
            // The tables are of an earlier release, and so is every broker.
            return List.of();
        }
        Map<String, Boolean> isAlive = Questions.brokers(db, tables);
        Map<String, List<Row>> answers = isAlive.containsValue(true) ? gather(clientId, tenant, isAlive) : Map.of();
        return isAlive.keySet().stream()
                .map(broker -> answers.containsKey(broker)
                        ? read(broker, answers.get(broker))
                        : new Answer(
                                broker,
                                isAlive.getOrDefault(broker, false) ? State.SILENT : State.GONE,
                                null,
                                List.of()))
                .toList();
    }

    private Map<String, List<Row>> gather(String clientId, @Nullable String tenant, Map<String, Boolean> isAlive) {
        String id = UUID.randomUUID().toString();
        Steps question = new Steps();
        question.put(table(), key(QUESTIONS, id, 0).and("client", clientId).and("tenant", Rows.valueOf(tenant)))
                .ttl(KEPT);
        try {
            db.run(question);
        } catch (RuntimeException failure) {
            if (Rows.is(failure, ErrorCode.MEMORY_FULL)) {
                return Map.of();
            }
            throw failure;
        }
        long end = System.nanoTime() + PATIENCE.toNanos();
        Map<String, List<Row>> answers = Map.of();
        for (long pause = FIRST_LOOK_NANOS;
                isAnyAwaited(isAlive, answers) && System.nanoTime() - end < 0;
                pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS)) {
            Rows.after(db, pause).join();
            answers = db.reads()
                    .list(Scan.of(table()).prefix(with("inquiry", id)))
                    .collect(Collectors.groupingBy(row -> row.getString("by")));
        }
        Steps tidy = new Steps();
        tidy.delete(table(), key(QUESTIONS, id, 0)).quiet();
        tidy.deletePrefix(table(), with("inquiry", id));
        // They expire if this fails.
        db.runAsync(tidy).exceptionally(failure -> null).join();
        return answers;
    }

    private static boolean isAnyAwaited(Map<String, Boolean> isAlive, Map<String, List<Row>> answers) {
        return isAlive.keySet().stream()
                .anyMatch(broker -> isAlive.getOrDefault(broker, false) && !answers.containsKey(broker));
    }

    private static Answer read(String broker, List<Row> rows) {
        return new Answer(
                broker,
                State.ANSWERED,
                Duration.ofMillis(rows.get(0).getLong("ageMs")),
                rows.stream()
                        .skip(1)
                        .map(row -> new Ending(
                                Ending.Kind.valueOf(row.getString("kind")),
                                row.getString("cause"),
                                row.getString("message"),
                                row.getString("user"),
                                Rows.text(row, "tenant"),
                                Rows.text(row, "address"),
                                Duration.ofMillis(row.getLong("ageMs"))))
                        .toList());
    }

    /** The broker's side. A question that it misses goes unanswered, since its asker has long gone. */
    TableWatch watch(Broker broker) {
        Executor searches = db.threads().newListenerQueue();
        return new TableWatch(
                db,
                table(),
                List.of(Value.of(QUESTIONS)),
                change -> {
                    if (change.newRow() != null && !change.row().isNull("client")) {
                        searches.execute(() -> answer(broker, change.row()));
                    }
                },
                () -> {});
    }

    private void answer(Broker broker, Row question) {
        String id = question.getString("by");
        List<Ending> endings = broker.endings().of(question.getString("client"), Rows.text(question, "tenant"));
        Steps steps = new Steps();
        steps.when(steps.get(table(), question.key()).quiet().found(), () -> {
            put(steps, key(id, broker.name(), 0).and("ageMs", broker.uptime().toMillis()));
            for (int i = 0; i < endings.size(); i++) {
                put(steps, key(id, broker.name(), i + 1L).and(columnsOf(endings.get(i))));
            }
        });
        var unused = db.runAsync(steps);
    }

    private void put(Steps steps, Columns row) {
        steps.put(table(), row).ttl(KEPT).quiet();
    }

    private static Columns columnsOf(Ending ending) {
        return with("kind", ending.kind().name())
                .and("cause", ending.cause())
                .and("message", ending.message())
                .and("user", ending.user())
                .and("tenant", Rows.valueOf(ending.tenant()))
                .and("address", Rows.valueOf(ending.address()))
                .and("ageMs", ending.age().toMillis());
    }
}
