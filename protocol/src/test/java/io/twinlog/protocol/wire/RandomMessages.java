package io.twinlog.protocol.wire;

import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.DeleteCause;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.TableIdentity;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes every kind of message from a seed. */
final class RandomMessages {
    private static final String[] FRAGMENTS = {"a", "client", "\0", "é", "日本", "😀", "x".repeat(130)};

    private final Random random;

    RandomMessages(long seed) {
        random = new Random(seed);
    }

    Request request() {
        return switch (random.nextInt(12)) {
            case 0 -> new Request.Hello(count(), count(), random.nextLong(), text());
            case 1 -> new Request.Attach(random.nextLong(), number());
            case 2 -> new Request.Prepare(random.nextInt(1025), program());
            case 3 ->
                new Request.Confirm(
                        number(), random.longs(random.nextInt(4), 0, 1L << 50).toArray());
            case 4 ->
                one(new Request[] {
                    new Request.Ping(),
                    new Request.Goodbye(),
                    new Request.SentAt(number()),
                    new Request.ResultLimit((int) (number() & Integer.MAX_VALUE))
                });
            case 5 -> new Request.Unwatch(number());
            default ->
                new Request.Call(
                        number(),
                        random.nextInt(600_001),
                        number(),
                        maybe(() -> new Request.FirstSent(version(), number())),
                        command());
        };
    }

    private Command command() {
        return switch (random.nextInt(16)) {
            case 0 -> new Command.Part(number(), number(), flag(), one(Command.Ending.values()), reference(), values());
            case 1 -> new Command.Read(reference(), values(), flag());
            case 2 -> new Command.CreateTable(definition());
            case 3 -> new Command.DropTable(text());
            case 4 -> new Command.CreateIndex(text(), index());
            case 5 -> new Command.DropIndex(text(), text());
            case 6 -> new Command.ReadSchema();
            case 7 -> new Command.GrantLease(count());
            case 8 -> new Command.RenewLease(new LeaseId(version()));
            case 9 -> new Command.EndLease(new LeaseId(version()));
            case 10 ->
                random.nextBoolean()
                        ? new Command.Watch(text(), some(this::value), maybe(this::version), flag())
                        : new Command.ReadChanges(
                                some(this::text),
                                some(this::value),
                                version(),
                                version(),
                                new HistoryPosition(new HistoryId(count(), random.nextLong()), count()),
                                random.nextBoolean() ? 0 : random.nextInt(Integer.MAX_VALUE),
                                random.nextBoolean());
            case 11 ->
                random.nextBoolean()
                        ? new Command.Admin(text(), text())
                        : new Command.ReadPastTables(version(), some(this::count), some(this::text));
            default -> new Command.Run(reference(), values());
        };
    }

    Reply reply() {
        return switch (random.nextInt(10)) {
            case 0 -> new Reply.Welcome(count(), random.nextLong(), text(), some(this::text), text());
            case 1 ->
                random.nextBoolean()
                        ? new Reply.Rejected(one(ErrorCode.values()), text())
                        : new Reply.Rejected(one(ErrorCode.values()), text(), number() | 1, number());
            case 2 -> new Reply.Attached(number(), number(), version(), number(), number());
            case 3 -> new Reply.Detached(number(), text(), text());
            case 4 ->
                random.nextBoolean()
                        ? new Reply.SchemaChanged(
                                new Schema(number(), Math.max(1, count()), some(this::table), identities()))
                        : new Reply.SchemaEdited(new SchemaEdit(
                                number(),
                                number(),
                                Math.max(1, count()),
                                some(this::count),
                                some(this::table),
                                identities()));
            case 5 -> new Reply.Done(number(), number(), number(), number(), bytes());
            case 6 -> new Reply.Failed(number(), number(), one(ErrorCode.values()), text());
            case 7 ->
                one(new Reply[] {
                    new Reply.Pong(number(), number()),
                    new Reply.Clock(number()),
                    new Reply.ClientCount(count()),
                    new Reply.Probation(count() % 2 == 0),
                    new Reply.Credit(number()),
                    new Reply.DiskCredit(number(), number()),
                    new Reply.Outgrown(number(), (int) (number() & Integer.MAX_VALUE)),
                    new Reply.WatchProgress(version(), some(this::number)),
                    new Reply.SharedChanges(some(this::number), count(), bytes(), version()),
                    new Reply.Unprepared(count()),
                    new Reply.AnswerTables(number(), Schema.ofOnly(some(this::table))),
                    new Reply.WatchedTable(number(), table())
                });
            case 8 -> changes(one(new Boolean[] {false, true}));
            default -> new Reply.WatchEnded(number(), one(Reply.WatchEnd.values()), version());
        };
    }

    Reply.Changes changes(boolean withCauses) {
        return new Reply.Changes(number(), count(), some(() -> change(withCauses)), version());
    }

    private Reply.Change change(boolean withCause) {
        byte[] newValue = maybe(this::bytes);
        DeleteCause cause = withCause && newValue == null ? one(DeleteCause.values()) : null;
        long time = number();
        return new Reply.Change(number(), bytes(), maybe(this::bytes), newValue, cause, time, time == 0 ? 0 : number());
    }

    private Identities identities() {
        return random.nextBoolean()
                ? Identities.NONE
                : new Identities(
                        new HistoryId(number(), random.nextLong()),
                        version(),
                        some(this::count).stream()
                                .distinct()
                                .collect(Collectors.toMap(
                                        id -> id, id -> new TableIdentity(random.nextLong(), version(), version()))),
                        some(() -> new Identities.Tombstone(random.nextInt(), version())));
    }

    private Table table() {
        return new Table(
                count(), definition(), some(() -> new Index(count(), index(), one(Index.State.values()), text())));
    }

    private TableDefinition definition() {
        List<Column> columns =
                List.of(new Column("k", one(ColumnType.values())), new Column("v" + text(), ColumnType.BOOL));
        return new TableDefinition(text(), one(Storage.values()), columns, List.of("k"), flag());
    }

    private IndexDefinition index() {
        return new IndexDefinition(text(), some(this::text), flag());
    }

    private Command.ProgramRef reference() {
        return flag() ? new Command.ProgramRef(random.nextInt(1025), null) : new Command.ProgramRef(0, program());
    }

    Program program() {
        return new Program(some(() -> step(3)));
    }

    private Step step(int depth) {
        return switch (random.nextInt(depth > 0 ? 7 : 6)) {
            case 0 ->
                new Step.Scan(
                        text(), maybe(this::text), map(), map(), map(), map(), count(), flag(), selection(), null);
            case 1 -> new Step.DeletePrefix(text(), map(), flag(), startsWith());
            case 2 -> new Step.LockTable(text(), flag());
            case 3 ->
                flag()
                        ? (flag() ? new Step.Abort(expression(2)) : new Step.Note(expression(2)))
                        : new Step.Check(count());
            case 6 -> new Step.If(condition(3), some(() -> step(depth - 1)), some(() -> step(depth - 1)));
            default ->
                new Step.Row(
                        one(Step.RowOperation.values()),
                        text(),
                        map(),
                        maybe(this::map),
                        maybe(() -> expression(1)),
                        flag());
        };
    }

    /** One that selects nothing is not sent. */
    private Step.Selection selection() {
        Step.Selection selection = new Step.Selection(flag(), map(), maybe(() -> condition(1)), some(this::text));
        return flag() || selection.equals(Step.Selection.NONE) ? Step.Selection.NONE : selection;
    }

    private Map<String, Expression> startsWith() {
        Map<String, Expression> columns = map();
        return columns.isEmpty() ? Map.of() : columns;
    }

    private Map<String, Expression> map() {
        Map<String, Expression> columns = new TreeMap<>();
        some(this::text).forEach(name -> columns.put(name, expression(2)));
        return columns;
    }

    private Expression expression(int depth) {
        return switch (random.nextInt(depth > 0 ? 5 : 3)) {
            case 0 -> new Expression.Literal(value());
            case 1 -> new Expression.Argument(count());
            case 2 -> new Expression.ColumnOf(count(), text());
            case 3 -> new Expression.Sum(expression(depth - 1), expression(depth - 1));
            default -> new Expression.Concat(expression(depth - 1), expression(depth - 1));
        };
    }

    private Condition condition(int depth) {
        return switch (random.nextInt(depth > 0 ? 5 : 2)) {
            case 0 -> new Condition.Found(count());
            case 1 -> new Condition.Compare(expression(1), one(Condition.Relation.values()), expression(1));
            case 2 -> new Condition.Not(condition(depth - 1));
            case 3 -> new Condition.All(some(() -> condition(depth - 1)));
            default -> new Condition.Any(some(() -> condition(depth - 1)));
        };
    }

    private byte[] values() {
        return Values.encode(some(this::value));
    }

    private Value value() {
        return switch (random.nextInt(6)) {
            case 0 -> Value.NULL;
            case 1 -> Value.of(text());
            case 2 -> Value.of(bytes());
            case 3 -> Value.of(random.nextLong());
            case 4 -> Value.of(random.nextGaussian());
            default -> Value.of(flag());
        };
    }

    private Version version() {
        return new Version(number(), number());
    }

    private String text() {
        return String.join("", some(() -> one(FRAGMENTS)));
    }

    private byte[] bytes() {
        byte[] bytes = new byte[random.nextInt(flag() ? 3 : 200)];
        random.nextBytes(bytes);
        return bytes;
    }

    private long number() {
        return random.nextLong() >>> (1 + random.nextInt(63));
    }

    private int count() {
        return random.nextInt() >>> (1 + random.nextInt(31));
    }

    private boolean flag() {
        return random.nextBoolean();
    }

    private <T> T one(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }

    private <T> T maybe(Supplier<T> maker) {
        return flag() ? maker.get() : null;
    }

    private <T> List<T> some(Supplier<T> maker) {
        return Stream.generate(maker).limit(random.nextInt(4)).toList();
    }
}
