package io.twinlog.simulation.engine;

import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.protocol.wire.ProgramDecoder;
import io.twinlog.protocol.wire.ProgramEncoder;
import io.twinlog.protocol.wire.RequestEncoder;
import io.twinlog.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One session's requests, from a seed. Most make sense, so that the session gets somewhere. Any number, name or value may
 * be at an edge, any request may come out of turn, and now and then the bytes themselves are damaged.
 */
final class WildRequests {
    static final List<String> TABLES = List.of("ordered", RandomPrograms.HASHED, "durable");
    private static final long[] EDGES = {
        0,
        1,
        2,
        127,
        128,
        1024,
        1025,
        1 << 16,
        Integer.MAX_VALUE,
        1L << 31,
        1L << 62,
        Long.MAX_VALUE,
        Long.MIN_VALUE,
        -1
    };
    private static final int PREPARE_TAG = 3;

    private final Random random;
    private final RandomPrograms programs;
    private final List<RandomPrograms.Call> prepared = new ArrayList<>();
    private final List<Version> versions;
    private final long clientId;
    private int requests;
    private long sequence;
    private long transactionId;

    /** @param versions those that the nodes have answered with, among them the ids of leases */
    WildRequests(long seed, List<Version> versions) {
        this.random = new Random(seed);
        this.programs = new RandomPrograms(seed, TABLES);
        this.versions = versions;
        this.clientId = random.nextInt(12);
    }

    /** One frame, whose length may be wrong. */
    byte[] nextFrame() {
        ByteSink messages = new ByteSink();
        for (int left = requests == 0 ? 1 : 1 + random.nextInt(6); left > 0; left--) {
            ByteSink message = new ByteSink();
            write(message);
            messages.writeRaw(oneIn(60) ? damaged(message.toByteArray()) : message.toByteArray());
        }
        int length = oneIn(300) ? (int) number(messages.size() + 1) : messages.size();
        return new ByteSink().writeInt(length).writeRaw(messages.toByteArray()).toByteArray();
    }

    private void write(ByteSink out) {
        if (requests > 1 && oneIn(12)) {
            RandomPrograms.Call call = program();
            prepared.add(call);
            byte[] bytes = ProgramEncoder.encode(call.program());
            out.writeByte(PREPARE_TAG)
                    .writeVarLong(number(prepared.size()))
                    .writeBytes(oneIn(6) ? damaged(bytes) : bytes);
        } else {
            RequestEncoder.write(request(), out);
        }
        requests++;
    }

    private Request request() {
        if (requests == 0 ? !oneIn(20) : oneIn(500)) {
            return new Request.Hello(count(1), count(Wire.HIGHEST_VERSION), number(0), "");
        } else if (requests == 1 ? !oneIn(5) : oneIn(60)) {
            return new Request.Attach(number(clientId), number(versions.size()));
        }
        return switch (random.nextInt(40)) {
            case 0, 1 ->
                new Request.Confirm(
                        number(earlierCall()),
                        LongStream.generate(this::earlierCall)
                                .limit(random.nextInt(4))
                                .toArray());
            case 2 -> new Request.Ping();
            case 3, 4 -> new Request.Unwatch(earlierCall());
            case 5 -> oneIn(8) ? new Request.Goodbye() : new Request.SentAt(oneIn(3) ? edge() : Long.MAX_VALUE);
            default ->
                new Request.Call(
                        oneIn(200) ? edge() : oneIn(40) ? earlierCall() : ++sequence,
                        count(random.nextInt(300)),
                        number(0),
                        oneIn(12) ? new Request.FirstSent(version(), number(0)) : null,
                        command());
        };
    }

    private Command command() {
        if (oneIn(4)) {
            return plainCommand();
        }
        int id = prepared.isEmpty() || oneIn(2) ? 0 : 1 + random.nextInt(prepared.size());
        RandomPrograms.Call call = id == 0 ? program() : prepared.get(id - 1);
        Command.ProgramRef program = new Command.ProgramRef(id == 0 ? 0 : count(id), id == 0 ? call.program() : null);
        byte[] arguments = Values.encode(call.arguments().stream()
                .map(given -> oneIn(40) ? value() : given)
                .toList());
        arguments = oneIn(60) ? damaged(arguments) : arguments;
        boolean first = oneIn(3);
        return switch (random.nextInt(3)) {
            case 0 -> new Command.Run(program, arguments);
            case 1 -> new Command.Read(program, arguments, oneIn(2));
            default ->
                new Command.Part(
                        number(first ? ++transactionId : transactionId),
                        number(sequence),
                        first,
                        oneIn(2) ? Command.Ending.CONTINUE : pick(List.of(Command.Ending.values())),
                        program,
                        arguments);
        };
    }

    private Command plainCommand() {
        return switch (random.nextInt(16)) {
            case 0, 1 -> new Command.CreateTable(definition());
            case 2 -> new Command.DropTable(oneIn(10) ? table() : text());
            case 3 ->
                new Command.CreateIndex(
                        table(),
                        oneIn(4) ? new IndexDefinition(text(), columns(), oneIn(2)) : pick(RandomPrograms.INDEXES));
            case 4 ->
                new Command.DropIndex(
                        table(), oneIn(4) ? pick(RandomPrograms.INDEXES).name() : text());
            case 5 -> new Command.ReadSchema();
            case 6, 7, 8 -> new Command.GrantLease(count(Limits.LEASE_MIN_TTL_MS) & Integer.MAX_VALUE);
            case 9, 10 -> new Command.RenewLease(new LeaseId(version()));
            case 11 -> new Command.EndLease(new LeaseId(version()));
            case 12 -> new Command.Admin(text(), text());
            default ->
                new Command.Watch(
                        table(),
                        Stream.generate(this::value)
                                .limit(oneIn(2) ? 0 : random.nextInt(4))
                                .toList(),
                        oneIn(2) ? null : version());
        };
    }

    private TableDefinition definition() {
        if (oneIn(2)) {
            return definitionOf(pick(TABLES));
        }
        List<Column> columns = columns().stream()
                .map(name -> new Column(name, pick(List.of(ColumnType.values()))))
                .toList();
        return new TableDefinition(table(), pick(List.of(Storage.values())), columns, columns(), oneIn(2));
    }

    static TableDefinition definitionOf(String name) {
        TableBuilder table =
                name.equals(TABLES.getLast()) ? TableBuilder.diskTable(name) : TableBuilder.memoryTable(name);
        return RandomPrograms.shape(name.equals(RandomPrograms.HASHED) ? table.unordered() : table)
                .build();
    }

    private RandomPrograms.Call program() {
        RandomPrograms.Call call = programs.next();
        Program program = new Program(call.program().steps().stream()
                .map(step -> step instanceof Step.Row row && oneIn(8) ? leased(row) : step)
                .toList());
        if (oneIn(8)) {
            List<Step> steps = new ArrayList<>(program.steps());
            steps.add(random.nextInt(steps.size() + 1), new Step.Check(count(0) & Integer.MAX_VALUE));
            program = new Program(steps);
            call = new RandomPrograms.Call(
                    program,
                    Stream.concat(Stream.of(Value.of(new byte[0])), call.arguments().stream())
                            .toList());
        }
        return new RandomPrograms.Call(oneIn(4) ? altered(program) : program, call.arguments());
    }

    private Step leased(Step.Row row) {
        Expression lease = new Expression.Literal(oneIn(4) ? value() : new LeaseId(version()).toValue());
        return new Step.Row(row.operation(), row.table(), row.values(), row.expect(), lease, row.quiet());
    }

    /** Damage that still decodes, and so reaches the compiler. */
    private Program altered(Program program) {
        try {
            return ProgramDecoder.decode(new ByteSource(damaged(ProgramEncoder.encode(program))));
        } catch (MalformedException | Failure _) {
            return altered(program);
        }
    }

    private byte[] damaged(byte[] bytes) {
        int at = random.nextInt(bytes.length + 1);
        ByteSink out = new ByteSink().writeRaw(bytes, 0, at);
        switch (random.nextInt(5)) {
            case 0 -> {
                return out.toByteArray();
            }
            case 1 -> out.writeVarLong(edge());
            case 2 -> out.writeByte(random.nextInt());
            default -> out.writeByte(random.nextInt(8));
        }
        int resume = Math.min(bytes.length, at + (oneIn(4) ? random.nextInt(4) : 1));
        return out.writeRaw(bytes, resume, bytes.length - resume).toByteArray();
    }

    private Value value() {
        return switch (random.nextInt(6)) {
            case 0 -> Value.NULL;
            case 1 -> Value.of(text());
            case 2 -> Value.of(damaged(new byte[random.nextInt(12)]));
            case 3 -> Value.of(edge());
            case 4 -> Value.of(pick(List.of(Double.NaN, -0.0, Double.MAX_VALUE, Double.NEGATIVE_INFINITY)));
            default -> Value.of(oneIn(2));
        };
    }

    private Version version() {
        Version known = versions.get(Math.max(0, versions.size() - 1 - random.nextInt(20)));
        return new Version(number(known.epoch()), number(known.position()));
    }

    private List<String> columns() {
        return Stream.generate(() -> oneIn(10) ? text() : pick(RandomPrograms.COLUMNS))
                .limit(random.nextInt(4))
                .toList();
    }

    private String table() {
        return oneIn(8) ? text() : pick(TABLES);
    }

    private String text() {
        return pick(List.of("", "a", "ab", "\0", "é😀", "%s\n", "x".repeat(Limits.KEY_BYTES - random.nextInt(16))));
    }

    private long earlierCall() {
        return number(sequence - random.nextInt(6));
    }

    private int count(int usual) {
        return (int) number(usual);
    }

    private long number(long usual) {
        return oneIn(80) ? edge() : usual;
    }

    private long edge() {
        return EDGES[random.nextInt(EDGES.length)];
    }

    private boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
