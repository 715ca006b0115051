package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A lease's row in {@link TableRef#LEASES}. Because it is a row, a write under the lease holds a shared lock on it, and
 * closing it waits for those writes or wounds them.
 *
 * @param number the position at which it was granted
 * @param closed nothing more is written under it, and its rows are being deleted
 */
public record LeaseRow(long number, boolean closed, int ttlMs, String principal) {
    public static List<LeaseRow> all(MemoryState state) {
        List<LeaseRow> leases = new ArrayList<>();
        state.tables().owned(TableRef.LEASES.id()).scan(new byte[0], null, null, (row, keyLength, valueLength) -> {
            long number =
                    ((Value.Int64) Keys.decode(Arrays.copyOf(row, keyLength)).getFirst()).value();
            return leases.add(read(number, new ByteSource(row, keyLength, valueLength)));
        });
        return leases;
    }

    static void appendKey(long number, ByteSink key) {
        key.writeByte(Values.INT64).writeLong(number ^ Long.MIN_VALUE);
    }

    static byte[] key(long number) {
        ByteSink key = new ByteSink(1 + Long.BYTES);
        appendKey(number, key);
        return key.array();
    }

    byte[] value() {
        return new ByteSink()
                .writeByte(0)
                .writeBoolean(closed)
                .writeVarLong(ttlMs)
                .writeString(principal)
                .toByteArray();
    }

    static LeaseRow read(long number, ByteSource value) {
        value.readByte();
        return new LeaseRow(number, value.readBoolean(), value.readVarInt(), value.readString());
    }

    /** Fails unless the lease is open. */
    static LeaseRow open(Workspace workspace, Version granted, boolean forWrite) {
        long number = granted.position();
        byte[] value = granted.epoch() == workspace.state.epoch()
                ? workspace.get(TableRef.LEASES, key(number), forWrite)
                : null;
        LeaseRow lease = value == null ? null : read(number, new ByteSource(value));
        if (lease == null || lease.closed) {
            throw ErrorCode.LEASE_ENDED.failure("lease " + granted + " has ended");
        }
        return lease;
    }

    LeaseRow ownedBy(String caller) {
        checkOwner(principal, caller);
        return this;
    }

    static void checkOwner(String owner, String caller) {
        if (!owner.equals(caller)) {
            throw ErrorCode.FORBIDDEN.failure("the lease belongs to another credential");
        }
    }
}
