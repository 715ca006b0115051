package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Command.ProgramRef;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads the frames of one client's connection, trusting nothing in them. */
public final class RequestDecoder {
    private static final Command.Ending[] ENDINGS = Command.Ending.values();

    /** Shared by all calls, so that the thread which runs them has one object fewer to fetch for each. */
    private static final ProgramRef[] FIRST_PREPARED =
            IntStream.range(0, 64).mapToObj(id -> new ProgramRef(id, null)).toArray(ProgramRef[]::new);

    /** A prepare has no answer, so its error waits for the calls that use it. */
    private final Map<Integer, Failure> refusedPrograms = new HashMap<>();

    private long preparedBytes;

    /**
     * Reads the messages of one frame, given without its length, and keeps none of its array.
     *
     * @param refusals gets the answer, with epoch zero, to each call that is past a limit or holds invalid text
     * @throws MalformedException if the bytes do not follow the format; close the connection
     */
    public void decode(ByteSource frame, Consumer<Request> requests, Consumer<Reply.Failed> refusals) {
        int start = frame.position();
        while (frame.hasRemaining()) {
            if (frame.position() - start >= Wire.BATCH_BYTES) {
                throw new MalformedException("a message starts more than " + Wire.BATCH_BYTES + " bytes into a frame");
            }
            int tag = frame.readByte();
            switch (tag) {
                case Tags.CALL -> call(frame, requests, refusals);
                case Tags.PREPARE -> prepare(frame, requests);
                case Tags.HELLO -> requests.accept(hello(frame));
                case Tags.ATTACH -> requests.accept(new Request.Attach(frame.readLong(), frame.readVarLong()));
                case Tags.CONFIRM -> requests.accept(confirm(frame));
                case Tags.PING -> requests.accept(new Request.Ping());
                case Tags.UNWATCH -> requests.accept(new Request.Unwatch(frame.readVarLong()));
                default -> throw new MalformedException("no request has the tag " + tag);
            }
        }
    }

    private static Request.Hello hello(ByteSource in) {
        int lowest = in.readVarInt();
        int highest = in.readVarInt();
        long clusterId = in.readLong();
        String token = in.readString();
        if (token.length() > Wire.TOKEN_BYTES) {
            throw new MalformedException("a token is longer than " + Wire.TOKEN_BYTES + " bytes");
        }
        return new Request.Hello(lowest, highest, clusterId, token);
    }

    private static Request.Confirm confirm(ByteSource in) {
        long below = in.readVarLong();
        int count = in.readVarInt();
        if (count > Math.min(Limits.CALLS_IN_FLIGHT, in.remaining())) {
            throw new MalformedException("a confirmation has too many exceptions: " + count);
        }
        long[] except = new long[count];
        for (int i = 0; i < count; i++) {
            except[i] = in.readVarLong();
        }
        return new Request.Confirm(below, except);
    }

    private void prepare(ByteSource in, Consumer<Request> requests) {
        int id = in.readVarInt();
        if (id > Limits.PREPARED_PROGRAMS_PER_CONNECTION) {
            throw new MalformedException("the id of a prepared program is " + id + "; the limit is "
                    + Limits.PREPARED_PROGRAMS_PER_CONNECTION);
        }
        ByteSource program = in.readSlice(in.readVarInt());
        Request.Prepare prepare;
        try {
            long total = preparedBytes + program.remaining();
            Failure.checkLimit(total, Wire.PREPARED_BYTES_PER_CONNECTION, "bytes of programs prepared on a connection");
            prepare = new Request.Prepare(id, ProgramDecoder.decode(program));
            preparedBytes = total;
        } catch (Failure failure) {
            refusedPrograms.put(id, failure);
            return;
        }
        refusedPrograms.remove(id);
        requests.accept(prepare);
    }

    private void call(ByteSource in, Consumer<Request> requests, Consumer<Reply.Failed> refusals) {
        long sequence = in.readVarLong();
        int timeoutMs = in.readVarInt();
        long epoch = in.readVarLong();
        Request.FirstSent firstSent =
                in.readBoolean() ? new Request.FirstSent(Version.read(in), in.readVarLong()) : null;
        Command command;
        try {
            command = command(in);
            Failure.checkLimit(timeoutMs, Limits.CALL_TIMEOUT_MS, "ms as a call's timeout");
        } catch (Failure failure) {
            refusals.accept(new Reply.Failed(sequence, 0, failure.code(), failure.getMessage()));
            return;
        }
        requests.accept(new Request.Call(sequence, timeoutMs, epoch, firstSent, command));
    }

    /** Throws a {@link Failure} only after stepping over the whole command. */
    private Command command(ByteSource in) {
        int tag = in.readByte();
        return switch (tag) {
            case Tags.RUN -> new Command.Run(program(in), arguments(in));
            case Tags.PART ->
                new Command.Part(
                        in.readVarLong(),
                        in.readVarLong(),
                        in.readBoolean(),
                        in.readEnum(ENDINGS),
                        program(in),
                        arguments(in));
            case Tags.READ -> {
                boolean stale = in.readBoolean();
                yield new Command.Read(program(in), arguments(in), stale);
            }
            default -> plainCommand(tag, in.readSlice(in.readVarInt()));
        };
    }

    private ProgramRef program(ByteSource in) {
        int preparedId = in.readVarInt() - 1;
        try {
            if (preparedId < 0) {
                return new ProgramRef(0, ProgramDecoder.decode(in.readSlice(in.readVarInt())));
            }
            Failure refused = refusedPrograms.isEmpty() ? null : refusedPrograms.get(preparedId);
            if (refused != null) {
                throw refused;
            }
            return preparedId < FIRST_PREPARED.length ? FIRST_PREPARED[preparedId] : new ProgramRef(preparedId, null);
        } catch (Failure failure) {
            int argumentBytes = in.readVarInt();
            in.skip(argumentBytes);
            throw failure;
        }
    }

    private static byte[] arguments(ByteSource in) {
        byte[] arguments = in.readBytes();
        Failure.checkLimit(arguments.length, Limits.REQUEST_BYTES, "bytes in a request");
        Arguments.check(arguments);
        return arguments;
    }

    private static Command plainCommand(int tag, ByteSource in) {
        Failure.checkLimit(in.remaining(), Wire.PLAIN_COMMAND_BYTES, "bytes in a command");
        return switch (tag) {
            case Tags.CREATE_TABLE -> new Command.CreateTable(TableDefinition.read(in));
            case Tags.DROP_TABLE -> new Command.DropTable(in.readString());
            case Tags.CREATE_INDEX -> new Command.CreateIndex(in.readString(), IndexDefinition.read(in));
            case Tags.DROP_INDEX -> new Command.DropIndex(in.readString(), in.readString());
            case Tags.READ_SCHEMA -> new Command.ReadSchema();
            case Tags.GRANT_LEASE -> new Command.GrantLease(in.readVarInt());
            case Tags.RENEW_LEASE -> new Command.RenewLease(new LeaseId(Version.read(in)));
            case Tags.END_LEASE -> new Command.EndLease(new LeaseId(Version.read(in)));
            case Tags.WATCH ->
                new Command.Watch(
                        in.readString(),
                        in.readList(ProgramDecoder::literal),
                        in.readBoolean() ? Version.read(in) : null);
            case Tags.ADMIN -> new Command.Admin(in.readString(), in.readString());
            default -> throw new MalformedException("no command has the tag " + tag);
        };
    }
}
