package io.twinlog.server.backup;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/**
 * Bounds on the wall clock times of a file's commits, which need not be in order.
 *
 * @param latestBefore the same for all earlier files, which may have been deleted since
 */
record CommitTimes(long latestBefore, long earliest, long latest) {
    /** Release 0.6 stores none. */
    static final CommitTimes UNKNOWN = new CommitTimes(0, 0, Long.MAX_VALUE);

    static CommitTimes noneAfter(long latestBefore) {
        return new CommitTimes(latestBefore, Long.MAX_VALUE, 0);
    }

    boolean areKnown() {
        return !equals(UNKNOWN);
    }

    CommitTimes with(long millis) {
        return new CommitTimes(latestBefore, Math.min(earliest, millis), Math.max(latest, millis));
    }

    ByteSink write(ByteSink out) {
        return out.writeBoolean(true)
                .writeVarLong(latestBefore)
                .writeVarLong(earliest)
                .writeVarLong(latest);
    }

    static CommitTimes read(ByteSource in) {
        return in.readBoolean() ? new CommitTimes(in.readVarLong(), in.readVarLong(), in.readVarLong()) : UNKNOWN;
    }
}
