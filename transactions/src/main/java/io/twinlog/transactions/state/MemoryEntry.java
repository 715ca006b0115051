package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.DeleteCause;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the memory log, and a cursor over its records. An entry is a format number, a registration, the position
 * before its first record, and records. One with no records still confirms the lock manager when it commits.
 */
public final class MemoryEntry {
    private static final int FORMAT = 1;
    private static final Kind[] KINDS = Kind.values();
    /** From feature level 5: a publish that begins with its commit's time. */
    private static final int TIMED_PUBLISH = 0x40;

    /** From feature level 7: the same, for a commit of a chain. */
    private static final int CHAINED_PUBLISH = 0x41;

    public enum Kind {
        /** Starts a registration. The first of an epoch also gives the schema and the disk position to start from. */
        REGISTER,
        OPEN_SESSION,
        CONFIRM,
        CLOSE_SESSION,
        /** A transaction that wrote only memory tables. */
        COMMIT,
        /** Gives a transaction that committed in the disk log its place in the serial order. */
        PUBLISH,
        /** Has every node take its checksums. It is the last record of its entry. */
        MARK,
        /** From feature level 7: says how far the disk log has settled, as each publish does too. */
        SETTLED
    }

    private final ByteSource in;
    private final long registration;
    private long position;
    private Kind kind = Kind.REGISTER;
    private long clientId;
    private long sequence;
    private long diskIndex;
    private long settledThrough;
    private long timeMillis;
    private boolean isChained;
    private @Nullable SchemaChange schemaChange;
    private @Nullable DeleteCause cause;
    private int writes;
    private int writesLength;
    private int payload;
    private int payloadLength;

    public MemoryEntry(byte[] entry) {
        this(ByteBuffer.wrap(entry));
    }

    public MemoryEntry(ByteBuffer entry) {
        in = new ByteSource(entry);
        int format = in.readByte();
        if (format != FORMAT) {
            throw new MalformedException("the memory log has an entry of format " + format);
        }
        registration = in.readVarLong();
        position = in.readVarLong();
    }

    public static void begin(ByteSink out, long registration, long position) {
        out.writeByte(FORMAT).writeVarLong(registration).writeVarLong(position);
    }

    public static void register(ByteSink out, String node, long diskIndex, Schema schema) {
        out.writeByte(Kind.REGISTER.ordinal()).writeString(node).writeVarLong(diskIndex);
        SchemaChange.write(new SchemaChange.Whole(schema, ""), out);
    }

    public static void openSession(ByteSink out, long clientId, String principal) {
        out.writeByte(Kind.OPEN_SESSION.ordinal()).writeLong(clientId).writeString(principal);
    }

    public static void confirm(ByteSink out, long clientId, long below, long[] except) {
        out.writeByte(Kind.CONFIRM.ordinal()).writeLong(clientId).writeVarLong(below);
        out.writeVarLong((long) except.length * Long.BYTES);
        Arrays.stream(except).sorted().forEach(out::writeLong);
    }

    public static void closeSession(ByteSink out, long clientId) {
        out.writeByte(Kind.CLOSE_SESSION.ordinal()).writeLong(clientId);
    }

    /** Returns where the writes start. They are appended as they happen, and {@link #endCommit} follows them. */
    public static int beginCommit(ByteSink out) {
        return out.writeByte(Kind.COMMIT.ordinal()).writeInt(0).size();
    }

    public static void endCommit(ByteSink out, int writesStart, long clientId, long sequence, ByteSink result) {
        out.setInt(writesStart - Integer.BYTES, out.size() - writesStart);
        out.writeLong(clientId).writeVarLong(sequence).writeBytes(result.array(), 0, result.size());
    }

    /** For a commit that has been ended, and whose writes then became longer. */
    public static void growWrites(ByteSink out, int writesStart, int bytes) {
        int lengthAt = writesStart - Integer.BYTES;
        out.setInt(lengthAt, new ByteSource(out.array(), lengthAt, Integer.BYTES).readInt() + bytes);
    }

    /** @param isChained whether it has shared a lock with another commit, and so is kept from watchers until it is settled */
    public static void publish(
            ByteSink out, long diskIndex, long settledThrough, DiskCommand.Commit commit, boolean isChained) {
        if (commit.time().wallMillis() == 0 && !isChained) {
            out.writeByte(Kind.PUBLISH.ordinal());
        } else {
            out.writeByte(isChained ? CHAINED_PUBLISH : TIMED_PUBLISH)
                    .writeVarLong(commit.time().wallMillis());
        }
        out.writeVarLong(diskIndex).writeVarLong(settledThrough);
        SchemaChange.write(commit.schemaChange(), out);
        out.writeInt(commit.writes().length).writeRaw(commit.writes());
    }

    public static void settled(ByteSink out, long settledThrough) {
        out.writeByte(Kind.SETTLED.ordinal()).writeVarLong(settledThrough);
    }

    public static void mark(ByteSink out, byte[] mark) {
        out.writeByte(Kind.MARK.ordinal()).writeBytes(mark);
    }

    public boolean next() {
        if (!in.hasRemaining()) {
            return false;
        }
        isChained = in.array()[in.position()] == CHAINED_PUBLISH;
        if (isChained || in.array()[in.position()] == TIMED_PUBLISH) {
            in.skip(1);
            kind = Kind.PUBLISH;
            timeMillis = in.readVarLong();
        } else {
            kind = in.readEnum(KINDS);
            timeMillis = 0;
        }
        writesLength = 0;
        schemaChange = null;
        cause = null;
        switch (kind) {
            case REGISTER -> {
                readPayload();
                diskIndex = in.readVarLong();
                schemaChange = SchemaChange.read(in);
            }
            case OPEN_SESSION -> {
                position++;
                clientId = in.readLong();
                readPayload();
            }
            case CONFIRM -> readCall();
            case MARK -> readPayload();
            case SETTLED -> settledThrough = in.readVarLong();
            case CLOSE_SESSION -> clientId = in.readLong();
            case COMMIT -> {
                readWrites();
                readCall();
            }
            case PUBLISH -> {
                diskIndex = in.readVarLong();
                settledThrough = in.readVarLong();
                schemaChange = SchemaChange.read(in);
                readWrites();
            }
        }
        return true;
    }

    private void readWrites() {
        position++;
        writesLength = in.readInt();
        writes = in.skip(writesLength);
    }

    private void readCall() {
        clientId = in.readLong();
        sequence = in.readVarLong();
        readPayload();
    }

    private void readPayload() {
        payloadLength = in.readVarInt();
        payload = in.skip(payloadLength);
    }

    public long registration() {
        return registration;
    }

    /** The position of this record if it takes one; otherwise that of the last one that did. */
    public long position() {
        return position;
    }

    public Kind kind() {
        return kind;
    }

    public boolean hasWrites() {
        return writesLength > 0;
    }

    public Writes writes() {
        return new Writes(new ByteSource(in.array(), writes, writesLength));
    }

    public @Nullable SchemaChange schemaChange() {
        return schemaChange;
    }

    /**
     * Why this record deletes the rows that it does. An expiry also writes a note, which no other transaction does. Any other
     * commit with no client that deletes users' rows is the sweep after a lease has ended.
     */
    public DeleteCause deleteCause() {
        if (kind == Kind.COMMIT && clientId != 0) {
            return DeleteCause.DELETE;
        }
        if (cause == null) {
            cause = kind == Kind.COMMIT ? DeleteCause.LEASE : DeleteCause.DELETE;
            for (Writes write = writes(); write.next(); ) {
                if (write.tableId() == TableRef.NOTES.id()) {
                    cause = DeleteCause.EXPIRY;
                }
            }
        }
        return cause;
    }

    public long clientId() {
        return clientId;
    }

    /** A commit's sequence number, or the bound of a confirmation. */
    public long sequence() {
        return sequence;
    }

    /** The time of the disk commit that it publishes, or zero. */
    public long timeMillis() {
        return timeMillis;
    }

    public long diskIndex() {
        return diskIndex;
    }

    /** Whether it publishes a commit of a chain. */
    public boolean isChained() {
        return isChained;
    }

    long settledThrough() {
        return settledThrough;
    }

    void addOutcomeTo(ClientRecord session) {
        session.record(sequence, position, in.array(), payload, payloadLength);
    }

    /** A confirmation's exceptions, a session's principal, a registration's node or a mark. */
    byte[] payload() {
        return Arrays.copyOfRange(in.array(), payload, payload + payloadLength);
    }
}
