package io.twinlog.transactions.state;

import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.Arrays;

/** The engine's keys in the table store. */
public final class DiskKeys {
    static final byte HEAD = 'h';
    static final byte SCHEMA = 's';
    static final byte TABLE = 't';
    static final byte OUTBOX = 'b';
    static final byte OUTCOME = 'o';
    static final byte OUTCOME_PAGE = 'q';
    static final byte TIME = 'w';
    static final byte FORMER = 'p';
    static final byte CHANGE_LOG = 'l';
    static final byte SITE = 'i';

    private static final int ROW_PREFIX = 1 + Integer.BYTES;

    private DiskKeys() {}

    static ByteSink state(byte kind) {
        return new ByteSink(18).writeByte(StoreKeys.ENGINE).writeByte(kind);
    }

    public static byte[] outboxStart() {
        return state(OUTBOX).toByteArray();
    }

    public static byte[] outboxEnd() {
        return state((byte) (OUTBOX + 1)).toByteArray();
    }

    public static byte[] row(int tableId, byte[] key) {
        return beginRow(new ByteSink(ROW_PREFIX + key.length), tableId)
                .writeRaw(key)
                .array();
    }

    public static ByteSink beginRow(ByteSink out, int tableId) {
        return out.writeByte(StoreKeys.ROWS).writeInt(tableId);
    }

    public static byte[] tableStart(int tableId) {
        return row(tableId, new byte[0]);
    }

    public static int tableOf(byte[] rowKey) {
        return new ByteSource(rowKey, 1, Integer.BYTES).readInt();
    }

    /** The row's own key, without its table. */
    public static byte[] keyOf(byte[] rowKey) {
        return Arrays.copyOfRange(rowKey, ROW_PREFIX, rowKey.length);
    }
}
