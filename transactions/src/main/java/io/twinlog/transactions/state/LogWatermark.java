package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Schema;

/** How far the memory log has come: the last position, the last disk commit published, and the schema there. */
public record LogWatermark(long position, long publishedDiskIndex, Schema schema) {
    static final LogWatermark START = new LogWatermark(0, 0, Schema.EMPTY);

    /** Each node knows its own history, and one of release 0.5 could not read it. */
    void write(ByteSink out) {
        schema.in(HistoryId.UNKNOWN).write(out.writeVarLong(position).writeVarLong(publishedDiskIndex));
    }

    static LogWatermark read(ByteSource in) {
        return new LogWatermark(in.readVarLong(), in.readVarLong(), Schema.read(in));
    }
}
