package io.twinlog.server.storage;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import java.nio.ByteBuffer;

/**
 * As much of one of RocksDB's batches as a write-ahead log holds. A batch is a sequence number of eight bytes, a count of four, and
 * its items. Those have lengths of their own, so they say where it ends even if the length of its record is damaged.
 */
final class LoggedBatch {
    // Records of these types begin a batch.
    static final int WHOLE = 1;
    static final int START = 2;

    // The kinds of item.
    private static final int DELETE = 0;
    private static final int PUT = 1;
    static final int LOG_DATA = 3;
    private static final int DELETE_RANGE = 15;

    private final ByteSink bytes = new ByteSink();

    /** Takes the record at this place, or what the block has of it. */
    void add(ByteBuffer block, int at) {
        int type = block.get(at + LogRecords.TYPE_AT);
        if (type == WHOLE || type == START) {
            bytes.truncate(0);
        }
        int from = at + LogRecords.HEADER;
        byte[] content = new byte[Math.min(block.limit(), LogRecords.endOf(block, at)) - from];
        block.get(from, content);
        bytes.writeRaw(content);
    }

    /** Whether it has the number that follows the last that was recovered, and ends within one of its items. */
    boolean isCutShort(long recovered) {
        ByteSource in = new ByteSource(bytes.array(), 0, bytes.size());
        if (in.remaining() < Long.BYTES + Integer.BYTES || Long.reverseBytes(in.readLong()) != recovered + 1) {
            return false;
        }
        try {
            for (int left = Integer.reverseBytes(in.readInt()); left > 0; ) {
                int kind = in.readByte();
                if (kind != DELETE && kind != PUT && kind != LOG_DATA && kind != DELETE_RANGE) {
                    return false;
                }
                in.skip(in.readVarInt());
                if (kind == PUT || kind == DELETE_RANGE) {
                    in.skip(in.readVarInt());
                }
                left -= kind == LOG_DATA ? 0 : 1;
            }
            return false;
        } catch (MalformedException pastTheEnd) {
            return true;
        }
    }
}
