package io.twinlog.server.warmup;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.all;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Transaction;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Made-up tables and calls. The compiler leaves out every branch that it has not seen taken, so they vary in all that
 * real ones do: rows are found or absent, short or long, hot or cold, in memory or on disk.
 */
final class WarmupTraffic {
    static final Duration LEASE_TTL = Duration.ofMinutes(1);

    private static final int USERS = 1_000;
    private static final int NAMES = 10_000;
    private static final int LONGEST_NOTE = 300;

    private static final Expression USER = arg(0);
    private static final Expression NAME = arg(1);
    private static final Expression OWNER = arg(2);
    private static final Expression NOTE = arg(3);
    private static final Expression NUMBER = arg(4);
    private static final Expression LEASE = arg(5);
    private static final Expression ENABLED = arg(6);

    /** A program, and how many calls in a thousand run it. */
    private record Kind(int share, Consumer<Steps> steps) {}

    private static final List<Kind> KINDS = List.of(
            new Kind(5, WarmupTraffic::enrol),
            new Kind(450, WarmupTraffic::claim),
            new Kind(250, WarmupTraffic::release),
            new Kind(85, WarmupTraffic::annotate),
            new Kind(80, WarmupTraffic::subscribe),
            new Kind(30, WarmupTraffic::browse),
            new Kind(100, WarmupTraffic::count));

    private static final int[] KIND_BY_LOT = IntStream.range(0, KINDS.size())
            .flatMap(kind -> IntStream.generate(() -> kind).limit(KINDS.get(kind).share))
            .toArray();

    private final SplittableRandom random = new SplittableRandom(1);
    private LeaseId lease;

    /** A call of one of the {@link #programs}. */
    record Draw(int program, List<Value> arguments) {}

    WarmupTraffic(LeaseId lease) {
        this.lease = lease;
    }

    /** Later calls write their rows under this lease. */
    void use(LeaseId next) {
        lease = next;
    }

    static List<TableDefinition> tables() {
        return Stream.of(
                        diskTable("users")
                                .key("name", STRING)
                                .column("revision", INT64)
                                .column("note", BYTES)
                                .column("on", BOOL),
                        diskTable("rights").key("name", STRING).column("note", BYTES),
                        memoryTable("claims")
                                .key("name", STRING)
                                .column("owner", BYTES)
                                .column("at", INT64)
                                .unordered(),
                        memoryTable("owners")
                                .key("owner", BYTES)
                                .column("name", STRING)
                                .column("note", BYTES)
                                .unordered(),
                        memoryTable("topics")
                                .key("owner", BYTES)
                                .key("topic", STRING)
                                .column("on", BOOL)
                                .unordered(),
                        memoryTable("counts").key("name", STRING).column("count", INT64))
                .map(TableBuilder::build)
                .toList();
    }

    static List<Steps> programs() {
        return KINDS.stream()
                .map(kind -> {
                    Steps steps = new Steps();
                    kind.steps.accept(steps);
                    return steps;
                })
                .toList();
    }

    private static void enrol(Steps steps) {
        steps.upsert("users", with("name", USER).and("on", ENABLED).and("note", NOTE));
        steps.put("rights", with("name", USER).and("note", NOTE));
        steps.put("counts", with("name", USER).and("count", 0));
        steps.add("counts", with("name", USER), "count", value(1));
    }

    private static void claim(Steps steps) {
        RowStep user = steps.get("users", with("name", USER)).quiet();
        RowStep rights = steps.get("rights", with("name", USER)).quiet();
        steps.when(all(user.found(), rights.found(), equal(user.column("on"), value(true))), () -> {
            RowStep last = steps.put(
                            "claims", with("name", NAME).and("owner", OWNER).and("at", NUMBER))
                    .lease(LEASE);
            steps.when(last.found(), () -> evict(steps, last.column("owner")));
            steps.put("owners", with("owner", OWNER).and("name", NAME).and("note", NOTE))
                    .lease(LEASE)
                    .quiet();
        });
    }

    private static void release(Steps steps) {
        RowStep claim = steps.get("claims", with("name", NAME)).quiet();
        steps.when(equal(claim.column("owner"), OWNER), () -> {
            steps.delete("claims", with("name", NAME)).quiet();
            evict(steps, OWNER);
        });
    }

    private static void evict(Steps steps, Expression owner) {
        steps.delete("owners", with("owner", owner)).quiet();
        steps.deletePrefix("topics", with("owner", owner));
    }

    private static void annotate(Steps steps) {
        RowStep claim = steps.get("claims", with("name", NAME)).quiet();
        Columns topic = with("owner", claim.column("owner")).and("topic", USER).and("on", true);
        steps.when(claim.found(), () -> steps.put("topics", topic).lease(LEASE));
    }

    /** Its key has two columns, and both are known before it runs. */
    private static void subscribe(Steps steps) {
        RowStep claim = steps.get("claims", with("name", NAME)).quiet();
        Columns topic = with("owner", OWNER).and("topic", USER).and("on", true);
        steps.when(
                equal(claim.column("owner"), OWNER),
                () -> steps.put("topics", topic).lease(LEASE));
    }

    /** No cache holds a range, so this call waits for the disk. */
    private static void browse(Steps steps) {
        steps.scan(Scan.of("users").from(with("name", USER)).limit(2));
        annotate(steps);
    }

    private static void count(Steps steps) {
        steps.get("users", with("name", USER));
        steps.scan(Scan.of("topics").prefix(with("owner", OWNER)));
        steps.add("counts", with("name", USER), "count", NUMBER);
    }

    /** Makes a claim as the function of an interactive transaction. */
    static Optional<Row> claim(Transaction transaction, Draw draw) {
        List<Value> values = draw.arguments;
        Columns name = with("name", values.get(1));
        if (transaction.get("users", with("name", values.getFirst())).isEmpty()) {
            return Optional.empty();
        }
        Optional<Row> last = transaction.getForUpdate("claims", name);
        last.map(row -> with("owner", row.getBytes("owner"))).ifPresent(owner -> {
            var _ = transaction.scan(Scan.of("topics").prefix(owner));
            transaction.deletePrefix("topics", owner);
            transaction.delete("owners", owner);
        });
        transaction
                .put("claims", name.and("owner", values.get(2)).and("at", values.get(4)))
                .lease(value(values.get(5)));
        return last;
    }

    List<Draw> next(int calls) {
        return Stream.generate(() -> run(KIND_BY_LOT[random.nextInt(KIND_BY_LOT.length)]))
                .limit(calls)
                .toList();
    }

    /** Calls that write both kinds of table, and give the others users to find. */
    List<Draw> enrolments(int calls) {
        return Stream.generate(() -> run(0)).limit(calls).toList();
    }

    private Draw run(int program) {
        int name = skewed(NAMES);
        byte[] owner = new byte[16];
        new SplittableRandom(2L * name + random.nextInt(2)).nextBytes(owner);
        List<Value> arguments = List.of(
                new Value.Text("user-" + skewed(USERS)),
                new Value.Text("name-".repeat(1 + name % 9) + name),
                new Value.Bytes(owner),
                new Value.Bytes(new byte[random.nextInt(LONGEST_NOTE)]),
                new Value.Int64(random.nextInt(1_000)),
                lease.toValue(),
                new Value.Bool(random.nextInt(20) > 0));
        return new Draw(program, arguments);
    }

    /** A few numbers come very often, so that workers meet each other's latches. */
    private int skewed(int bound) {
        return random.nextBoolean() ? random.nextInt(bound) : (int) Math.pow(bound, random.nextDouble());
    }
}
