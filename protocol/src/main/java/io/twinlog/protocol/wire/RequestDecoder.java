package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.function.Function;

/** Reads a client's messages, trusting nothing in them. Each method throws {@link MalformedException} for bad bytes. */
public final class RequestDecoder {
    private RequestDecoder() {}

    /** Checks the offset at which a message starts in its frame. */
    public static void checkStart(int offset) {
        if (offset >= Wire.BATCH_BYTES) {
            throw new MalformedException("a message starts more than " + Wire.BATCH_BYTES + " bytes into a frame");
        }
    }

    public static boolean isHelloNext(ByteSource frame) {
        return frame.array()[frame.position()] == Tags.HELLO;
    }

    /** Whether the next message is no call, and yet must not overtake the calls before it. */
    public static boolean isOrderedNext(ByteSource frame) {
        int tag = frame.array()[frame.position()];
        return tag == Tags.ATTACH || tag == Tags.UNWATCH;
    }

    /**
     * Reads the next message whole, and keeps none of the array. For one that is past a limit or holds invalid text, it
     * throws a {@link Failure} after stepping over it.
     */
    public static Request read(ByteSource in) {
        if (in.hasRemaining() && EncodedCall.comesNext(in)) {
            EncodedCall call = new EncodedCall();
            call.read(in);
            call.check();
            return call.decode(call.hasProgram() && call.preparedId() < 0 ? call.inlineProgram() : null);
        } else if (in.hasRemaining() && EncodedProgram.comesNext(in)) {
            EncodedProgram program = EncodedProgram.read(in);
            return new Request.Prepare(program.id(), EncodedProgram.decode(program.bytes()));
        }
        int tag = in.readByte();
        return switch (tag) {
            case Tags.HELLO -> hello(in);
            case Tags.ATTACH -> new Request.Attach(in.readLong(), in.readVarLong());
            case Tags.CONFIRM -> confirm(in);
            case Tags.PING -> new Request.Ping();
            case Tags.UNWATCH -> new Request.Unwatch(in.readVarLong());
            case Tags.SENT_AT -> new Request.SentAt(in.readVarLong());
            case Tags.RESULT_LIMIT -> new Request.ResultLimit(in.readVarInt());
            case Tags.GOODBYE -> new Request.Goodbye();
            default -> throw new MalformedException("no request has the tag " + tag);
        };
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

    /** A short item takes thirty times as much once it is decoded, so the count is checked first. */
    private static <T> List<T> list(ByteSource in, Function<ByteSource, T> reader, int limit, String what) {
        Failure.checkLimit(new ByteSource(in.array(), in.position(), in.remaining()).readVarInt(), limit, what);
        return in.readList(reader);
    }

    private static List<Value> prefix(ByteSource in) {
        return list(in, ProgramDecoder::literal, Limits.COLUMNS, "values in a prefix");
    }

    static Command plainCommand(int tag, ByteSource in) {
        return switch (tag) {
            case Tags.CREATE_TABLE -> new Command.CreateTable(TableDefinition.read(in));
            case Tags.CHANGE_TABLE ->
                new Command.ChangeTable(in.readString(), TableChange.read(in, ProgramDecoder::literal));
            case Tags.FINISH_DRAFT -> new Command.FinishDraft(in.readString());
            case Tags.DROP_TABLE -> new Command.DropTable(in.readString());
            case Tags.CREATE_INDEX -> new Command.CreateIndex(in.readString(), IndexDefinition.read(in));
            case Tags.DROP_INDEX -> new Command.DropIndex(in.readString(), in.readString());
            case Tags.READ_SCHEMA -> new Command.ReadSchema();
            case Tags.GRANT_LEASE -> new Command.GrantLease(in.readVarInt());
            case Tags.RENEW_LEASE -> new Command.RenewLease(new LeaseId(Version.read(in)));
            case Tags.END_LEASE -> new Command.EndLease(new LeaseId(Version.read(in)));
            case Tags.WATCH, Tags.WATCH_STARTS_WITH ->
                new Command.Watch(
                        in.readString(), prefix(in), in.readBoolean() ? Version.read(in) : null, tag != Tags.WATCH);
            case Tags.READ_PAST_TABLES ->
                new Command.ReadPastTables(
                        Version.read(in),
                        list(in, ByteSource::readVarInt, Limits.TABLES, "tables in a request"),
                        list(in, ByteSource::readString, Limits.TABLES, "tables in a request"));
            case Tags.READ_CHANGES, Tags.READ_MANY_CHANGES, Tags.REPLAY_CHANGES ->
                new Command.ReadChanges(
                        list(in, ByteSource::readString, Limits.TABLES_PER_WATCH, "tables in a watch"),
                        prefix(in),
                        Version.read(in),
                        Version.read(in),
                        HistoryPosition.read(in),
                        tag == Tags.READ_CHANGES ? 0 : in.readVarInt(),
                        tag == Tags.REPLAY_CHANGES);
            case Tags.SITE -> new Command.Site(in.readBytes(), in.readBoolean());
            case Tags.ADMIN -> new Command.Admin(in.readString(), in.readString());
            default -> throw new MalformedException("no command has the tag " + tag);
        };
    }
}
