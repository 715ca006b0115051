package io.twinlog.cluster.disklog;

import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Position;

/** A place in the disk log, with the size of all entries that ever led up to it. */
record LogMark(Position position, long bytes) {
    static final LogMark START = new LogMark(Position.START, 0);

    long index() {
        return position.index();
    }

    byte[] encode() {
        ByteSink out = new ByteSink(32);
        RaftCodec.write(position, out);
        return out.writeVarLong(bytes).toByteArray();
    }

    static LogMark read(ByteSource in) {
        return new LogMark(RaftCodec.readPosition(in), in.readVarLong());
    }
}
