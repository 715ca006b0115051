package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.TableBuilder;
import io.twinlog.node.sessions.Worker;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Drafts;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.ChangeNote;
import io.twinlog.transactions.state.DiskKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Sends every kind of request, command, step, condition and expression at its limits, and bounds what that costs a node. A new kind
 * needs an entry here. No clock is read: a pass is judged by the work that it counts and the bytes that it allocates.
 * The answer shows that an entry got as far as it should, and that endless work is counted and stopped.
 */
class EveryRequestTest extends EngineScenario {
    private static final long MEGABYTE = 1 << 20;
    private static final int ROWS = Limits.WRITES - 1000;
    /** It is counted in rows read. */
    private static final long MOST_WORK = 15L * Limits.READ_ROWS;

    private static final List<String> TABLES = List.of(MEMORY, DISK);
    private static final int STEPS = Limits.STEPS - 1;
    /** Small messages come in floods. */
    private static final int FLOOD = 10_000;

    private static final String NO_ANSWER = "";
    private static final String LONGEST_NAME = "n".repeat(Limits.NAME_LENGTH);
    private static final LeaseId NO_LEASE = new LeaseId(new Version(1, 1));
    private static final Expression NULL = new Expression.Literal(Value.NULL);
    private static final Step GET_LARGE = rowStep(MEMORY, Step.RowOperation.GET, "large");

    private final List<Entry> entries = new ArrayList<>();

    /** It stays on the heap until that has been measured. */
    private byte[] sent = {};

    private static final class Entry {
        final Class<?> kind;
        final Function<RawSession, List<? extends Request>> requests;
        String answer = "Done";

        Entry(Class<?> kind, Function<RawSession, List<? extends Request>> requests) {
            this.kind = kind;
            this.requests = requests;
        }

        Entry gets(String words) {
            answer = words;
            return this;
        }
    }

    EveryRequestTest() {
        addRequests();
        addCommands();
        TABLES.forEach(this::addSteps);
        addStepsWithoutTables();
        addTerms();
    }

    private void addRequests() {
        flood(new Request.Hello(1, Wire.HIGHEST_VERSION, 0, "t".repeat(Wire.TOKEN_BYTES)), 100);
        flood(
                new Request.Confirm(
                        Long.MAX_VALUE,
                        LongStream.range(0, Limits.CALLS_IN_FLIGHT).toArray()),
                20);
        Stream.of(
                        new Request.Ping(),
                        new Request.Unwatch(1),
                        new Request.SentAt(1),
                        new Request.ResultLimit(1),
                        new Request.Goodbye())
                .forEach(request -> flood(request, FLOOD));
        add(Request.Attach.class, _ -> many(FLOOD, number -> new Request.Attach(-1 - number, 1)))
                .gets(NO_ANSWER);
        Program longest = new Program(nCopies(STEPS, GET_LARGE));
        add(Request.Prepare.class, _ -> many(10, id -> new Request.Prepare(id, longest)))
                .gets(NO_ANSWER);
        add(Request.Call.class, session -> many(FLOOD, _ -> session.call(1000, runOf(List.of()))));
    }

    private void addCommands() {
        Command.ProgramRef largest = new Command.ProgramRef(0, new Program(nCopies(32, GET_LARGE)));
        byte[] arguments = Values.encode(nCopies(Limits.ARGUMENTS, Value.of(new byte[240])));
        call(new Command.Run(largest, arguments), 1);
        call(new Command.Read(largest, arguments, false), 1);
        call(new Command.Part(1, 1, true, Command.Ending.CONTINUE, largest, arguments), 1);

        TableBuilder widest = memoryTable(LONGEST_NAME).key("id", STRING);
        List<String> columns = many(Limits.COLUMNS / 2, number -> "c" + number + LONGEST_NAME.substring(8));
        columns.forEach(column -> widest.column(column, STRING));
        TableChange change = TableChange.NONE;
        for (String column : columns.subList(1, columns.size())) {
            change = change.add("a" + column, STRING, Value.of("d".repeat(1000)));
        }
        call(new Command.CreateTable(widest.build()), 20);
        call(new Command.ChangeTable(LONGEST_NAME, change), 20);
        call(
                new Command.CreateIndex(
                        LONGEST_NAME, new IndexDefinition("i", columns.subList(0, Limits.KEY_COLUMNS), true)),
                20);
        call(new Command.ReadSchema(), 1000);
        call(new Command.ReadPastTables(new Version(1, 1), List.of(), nCopies(Limits.TABLES, LONGEST_NAME)), 100)
                .gets("too often");
        call(new Command.DropIndex(LONGEST_NAME, "i"), 20);
        call(new Command.DropTable(LONGEST_NAME), 20);
        String draft = Drafts.nameFor("t", -1);
        call(new Command.CreateTable(counters(TableBuilder.diskTable(draft)).build()), 20);
        call(new Command.FinishDraft(draft), 20);

        call(new Command.GrantLease(Limits.LEASE_MAX_TTL_MS), FLOOD);
        call(new Command.RenewLease(NO_LEASE), FLOOD).gets("has ended");
        call(new Command.EndLease(NO_LEASE), FLOOD).gets("has ended");
        call(new Command.Watch(MEMORY, List.of(Value.of("k".repeat(8000))), null), Limits.WATCHES_PER_CONNECTION);
        call(
                        new Command.ReadChanges(
                                nCopies(Limits.TABLES_PER_WATCH, DISK),
                                nCopies(Limits.COLUMNS, Value.of("x")),
                                new Version(1, 1),
                                new Version(1, 1_000_000_000),
                                HistoryPosition.UNKNOWN),
                        2000)
                .gets("too often");
        call(new Command.Site(new SiteRequest.ReadRows(DiskKeys.tableStart(0)).encode(), false), 1);
        // A simulated node takes it as far as the loop.
        call(new Command.Admin("status", "a".repeat(Wire.PLAIN_COMMAND_BYTES - 100)), 16)
                .gets("takes no operator");
    }

    private void addSteps(String table) {
        String afterDeletes = table.equals(DISK) ? "rows read" : "enough";
        program(many(STEPS, number -> rowStep(table, Step.RowOperation.PUT, number + "k".repeat(1500))));
        program(nCopies(STEPS, scan(table, Limits.SCAN_ROWS, null))).gets("rows read");
        program(nCopies(STEPS, new Step.Count(scan(table, Step.Count.ALL, null))))
                .gets("rows read");
        program(nCopies(STEPS, new Step.DeletePrefix(table, Map.of(), true))).gets(afterDeletes);
        program(nCopies(STEPS, new Step.LockTable(table, true)));
        List<Step> overOwnDeletes = new ArrayList<>(nCopies(STEPS, scan(table, 1, null)));
        overOwnDeletes.set(0, new Step.DeletePrefix(table, Map.of(), true));
        program(overOwnDeletes).gets(afterDeletes);
    }

    private void addStepsWithoutTables() {
        program(nCopies(STEPS, new Step.If(new Condition.Any(nCopies(15, differs(NULL))), List.of(), List.of())));
        program(nCopies(1000, new Step.Abort(value("r".repeat(Limits.REASON_LENGTH)))))
                .gets("rrrr");
        byte[] note =
                ChangeNote.stated(new AuditWords("add user", "u".repeat(200))).encode();
        program(nCopies(1000, new Step.Note(value(Value.of(note))))).gets("only one note");
        program(nCopies(STEPS, new Step.Check(0))).gets("has changed");
    }

    /** A term costs most in a filter, where it is tested for each row. */
    private void addTerms() {
        Condition.Found absent = new Condition.Found(0);
        Condition never = new Condition.Any(List.of());
        Stream.of(
                        absent,
                        never,
                        differs(value(1)),
                        new Condition.All(List.of(never)),
                        new Condition.Not(new Condition.Not(never)))
                .forEach(test -> filter(test.getClass(), new Condition.Any(nCopies(50_000, test))));
        Stream.of(
                        NULL,
                        new Expression.Argument(0),
                        new Expression.ColumnOf(0, "count"),
                        new Expression.RowColumn("count"),
                        new Expression.CountOf(new Condition.Found(1)),
                        Expression.Context.RESULTS)
                .forEach(term -> filter(term.getClass(), new Condition.Any(nCopies(50_000, differs(term)))));
        filter(Expression.Sum.class, differs(tree(Expression.Sum::new, 15)));
        filter(Expression.Concat.class, differs(tree(Expression.Concat::new, 15)));
    }

    private static Expression tree(BinaryOperator<Expression> join, int depth) {
        Expression half = depth == 1 ? NULL : tree(join, depth - 1);
        return join.apply(half, half);
    }

    private static Condition differs(Expression term) {
        return new Condition.Compare(term, Condition.Relation.NE, term);
    }

    private static Step rowStep(String table, Step.RowOperation operation, String id) {
        return new Step.Row(operation, table, Map.of("id", value(id)), null, null, true);
    }

    private static Step.Scan scan(String table, int limit, @Nullable Condition where) {
        Step.Selection selection = new Step.Selection(false, Map.of(), where);
        return new Step.Scan(table, null, Map.of(), Map.of(), Map.of(), Map.of(), limit, false, selection, null);
    }

    private static Command runOf(List<Step> steps) {
        return new Command.Run(new Command.ProgramRef(0, new Program(steps)), Values.encode(List.of(Value.of(1))));
    }

    private Entry add(Class<?> kind, Function<RawSession, List<? extends Request>> requests) {
        entries.add(new Entry(kind, requests));
        return entries.getLast();
    }

    private Entry flood(Request request, int times) {
        return add(request.getClass(), _ -> nCopies(times, request)).gets(NO_ANSWER);
    }

    private Entry call(Command command, int times) {
        return add(command.getClass(), calls(command, times));
    }

    private static Function<RawSession, List<? extends Request>> calls(Command command, int times) {
        return session -> many(times, _ -> session.call(Limits.CALL_TIMEOUT_MS, command));
    }

    /** It is undone in the end, so that the next entry finds the same rows. */
    private Entry program(List<Step> steps) {
        List<Step> undone = new ArrayList<>(steps);
        undone.add(new Step.Abort(value("enough")));
        return add(steps.getFirst().getClass(), calls(runOf(undone), 1)).gets("enough");
    }

    private void filter(Class<?> kind, Condition where) {
        boolean computes = List.<Class<?>>of(Expression.CountOf.class, Expression.Context.class, Expression.Sum.class)
                .contains(kind);
        Step count = new Step.Count(scan(MEMORY, Step.Count.ALL, where));
        add(
                        kind,
                        calls(
                                runOf(List.of(
                                        rowStep(MEMORY, Step.RowOperation.GET, "absent"),
                                        scan(MEMORY, 1, null),
                                        count)),
                                1))
                .gets(computes ? "values computed or compared" : "conditions tested");
    }

    private static Stream<Class<?>> kindsOf(Class<?> type) {
        return type.isSealed() && !type.isEnum()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(EveryRequestTest::kindsOf)
                : Stream.of(type);
    }

    @Test
    void everyKindHasAnEntry() {
        Stream<Class<?>> roots = Stream.of(Request.class, Command.class, Step.class, Condition.class, Expression.class);

        assertThat(entries.stream().<Class<?>>map(entry -> entry.kind))
                .containsAll(roots.flatMap(EveryRequestTest::kindsOf).toList());
    }

    @Test
    void noKindHoldsAThreadForLongOrKeepsWhatItHasNotPaidFor() {
        for (String table : TABLES) {
            load(
                    ROWS,
                    (steps, number) ->
                            steps.put(table, row(numbered(number), number)).quiet());
            run(steps -> steps.put(table, id("large").and("data", new byte[1_000_000])));
        }
        SoftAssertions.assertSoftly(softly -> entries.forEach(entry -> check(entry, softly)));
    }

    private static byte[] encode(List<? extends Request> requests) {
        FrameWriter frames = new FrameWriter();
        requests.forEach(frames::add);
        return frames.finish().toByteArray();
    }

    private void check(Entry entry, SoftAssertions softly) {
        SimulatedNode node = manager();
        RawSession session =
                new RawSession(cluster, node).attach(cluster.world().now());
        sent = encode(entry.requests.apply(session));
        session.goDeafAfterAnAnswer();
        long unpaidBefore = HeapTest.liveBytes() - status(node).callerBytes();
        session.sendBytes(sent);
        Peak work = new Peak(
                () -> node.node().workers().stream().mapToLong(Worker::workDone).sum());
        Peak allocated = new Peak(HeapTest::allocatedBytes);
        BooleanSupplier isAnswered = () -> {
            work.note();
            allocated.note();
            return !answerOf(session).isEmpty();
        };
        long until = cluster.world().now() + SECOND / 4;
        var _ = cluster.world()
                .runUntil(
                        () -> isAnswered.getAsBoolean() && cluster.world().now() >= until,
                        entry.answer.isEmpty() ? SECOND / 4 : 60 * SECOND);
        long unpaid = HeapTest.liveBytes() - status(node).callerBytes() - unpaidBefore;
        session.hangUp();
        cluster.runFor(3 * SECOND);

        softly.assertThat(answerOf(session)).as("the answer to %s", entry.kind).contains(entry.answer);
        softly.assertThat(work.most).as("the work of %s", entry.kind).isLessThan(MOST_WORK);
        softly.assertThat(allocated.most).as("what %s allocates", entry.kind).isLessThan(320 * MEGABYTE);
        softly.assertThat(unpaid).as("what %s keeps unpaid", entry.kind).isLessThan(20 * MEGABYTE);
    }

    private static String answerOf(RawSession session) {
        return session.replies.stream()
                .flatMap(reply -> switch (reply) {
                    case Reply.Done _ -> Stream.of("Done");
                    case Reply.Failed failed -> Stream.of(failed.message());
                    default -> Stream.<String>empty();
                })
                .findFirst()
                .orElse("");
    }

    /** The most by which a count has risen between two notes. */
    private static final class Peak {
        private final LongSupplier count;
        private long last;
        long most;

        Peak(LongSupplier count) {
            this.count = count;
            this.last = count.getAsLong();
        }

        void note() {
            long now = count.getAsLong();
            most = Math.max(most, now - last);
            last = now;
        }
    }
}
