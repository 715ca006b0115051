package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Program;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A call where it lies in its frame. Reading one finds its parts and builds nothing, so a node can run the usual call, or
 * drop a dead one, without making garbage. One object serves for many calls in turn.
 */
public final class EncodedCall {
    private static final Command.Ending[] ENDINGS = Command.Ending.values();
    private static final byte[] NOTHING = {};

    private byte[] array = NOTHING;
    private int start;
    private int end;
    private long sequence;
    private int timeoutMs;
    private long epoch;
    private Request.@Nullable FirstSent firstSent;
    private int tag;
    private int commandAt;
    private boolean stale;
    private long transactionId;
    private long age;
    private boolean firstPart;
    private Command.@Nullable Ending ending;
    private int preparedId;
    private int programAt;
    private int programLength;
    private int argumentsAt;

    /** Whether the next message of a frame is a call. */
    public static boolean comesNext(ByteSource frame) {
        return frame.array()[frame.position()] == Tags.CALL;
    }

    /** Steps over the call that comes next. It keeps the source's array. */
    public void read(ByteSource in) {
        array = in.array();
        start = in.skip(1);
        sequence = in.readVarLong();
        timeoutMs = in.readVarInt();
        epoch = in.readVarLong();
        firstSent = in.readBoolean() ? new Request.FirstSent(Version.read(in), in.readVarLong()) : null;
        tag = in.readByte();
        commandAt = in.position();
        stale = tag == Tags.READ && in.readBoolean();
        ending = null;
        if (tag == Tags.PART) {
            transactionId = in.readVarLong();
            age = in.readVarLong();
            firstPart = in.readBoolean();
            ending = in.readEnum(ENDINGS);
        }
        if (hasProgram()) {
            preparedId = in.readVarInt() - 1;
            programLength = preparedId < 0 ? in.readVarInt() : 0;
            programAt = in.skip(programLength);
        }
        argumentsAt = in.skip(in.readVarInt());
        end = in.position();
    }

    /** Moves the call to an array of its own, so that keeping it does not keep its frame. */
    public void detach() {
        read(new ByteSource(Arrays.copyOfRange(array, start, end)));
    }

    /** Lets go of the array. */
    public void clear() {
        array = NOTHING;
    }

    public int bytes() {
        return end - start;
    }

    public long sequence() {
        return sequence;
    }

    public int timeoutMs() {
        return timeoutMs;
    }

    public long epoch() {
        return epoch;
    }

    public Request.@Nullable FirstSent firstSent() {
        return firstSent;
    }

    public boolean isLostRead() {
        return firstSent != null && firstSent.diskPosition() == Request.FirstSent.LOST_READ;
    }

    public boolean isRun() {
        return tag == Tags.RUN;
    }

    public boolean isRead() {
        return tag == Tags.READ;
    }

    /** Null unless it is a part of an interactive transaction. */
    public Command.@Nullable Ending ending() {
        return ending;
    }

    /** Whether it is a part of an interactive transaction that has had one before. */
    public boolean isLaterPart() {
        return ending != null && !firstPart;
    }

    /** Only a part of an interactive transaction has one. */
    public long transactionId() {
        return transactionId;
    }

    /** Only a part of an interactive transaction has one. */
    public long age() {
        return age;
    }

    public boolean isStaleRead() {
        return stale;
    }

    public boolean isRenewal() {
        return tag == Tags.RENEW_LEASE;
    }

    /** Whether it grants, renews or ends a lease. */
    public boolean isAboutLease() {
        return tag == Tags.GRANT_LEASE || tag == Tags.RENEW_LEASE || tag == Tags.END_LEASE;
    }

    /** Whether its command is a {@link Command.Local}. */
    public boolean isLocal() {
        return tag == Tags.READ
                || tag == Tags.WATCH
                || tag == Tags.WATCH_STARTS_WITH
                || tag == Tags.ADMIN
                || readsThePast();
    }

    /** Whether it reads the change log or past tables. */
    public boolean readsThePast() {
        return tag == Tags.READ_PAST_TABLES
                || tag == Tags.READ_CHANGES
                || tag == Tags.READ_MANY_CHANGES
                || tag == Tags.REPLAY_CHANGES;
    }

    public boolean hasProgram() {
        return tag == Tags.RUN || tag == Tags.READ || tag == Tags.PART;
    }

    /** Negative if the program came with the call. */
    public int preparedId() {
        return preparedId;
    }

    /** Throws a {@link Failure} if the program is past a limit. */
    public Program inlineProgram() {
        return ProgramDecoder.decode(new ByteSource(array, programAt, programLength));
    }

    public byte[] array() {
        return array;
    }

    public int argumentsAt() {
        return argumentsAt;
    }

    public int argumentsLength() {
        return end - argumentsAt;
    }

    /** Throws a {@link Failure} if the call is past a limit or its arguments hold invalid text. */
    public void check() {
        Failure.checkLimit(timeoutMs, Limits.CALL_TIMEOUT_MS, "ms as a call's timeout");
        if (hasProgram()) {
            Failure.checkLimit(argumentsLength(), Limits.REQUEST_BYTES, "bytes in a request");
            Arguments.check(array, argumentsAt, end);
        } else {
            Failure.checkLimit(argumentsLength(), Wire.mostCommandBytes(tag), "bytes in a command");
        }
    }

    /**
     * Builds the call, which must have passed {@link #check}, and keeps none of the array.
     *
     * @param inline the program that came with it, if it is to be part of the result
     */
    public Request.Call decode(@Nullable Program inline) {
        return new Request.Call(sequence, timeoutMs, epoch, firstSent, hasProgram() ? invocation(inline) : plain());
    }

    private Command invocation(@Nullable Program inline) {
        Command.ProgramRef program = new Command.ProgramRef(Math.max(preparedId, 0), inline);
        byte[] arguments = Arrays.copyOfRange(array, argumentsAt, end);
        if (tag != Tags.PART) {
            return isRun() ? new Command.Run(program, arguments) : new Command.Read(program, arguments, stale);
        }
        ByteSource in = new ByteSource(array, commandAt, end - commandAt);
        return new Command.Part(
                in.readVarLong(), in.readVarLong(), in.readBoolean(), in.readEnum(ENDINGS), program, arguments);
    }

    private Command plain() {
        return RequestDecoder.plainCommand(tag, new ByteSource(array, argumentsAt, argumentsLength()));
    }
}
