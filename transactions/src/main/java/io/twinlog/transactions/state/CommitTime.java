package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/**
 * When a disk commit was submitted, by each of the lock manager's clocks.
 *
 * @param expiryMillis by the {@link ExpiryClock}; zero while no rows can expire
 * @param position the memory log had committed this far, which covers every earlier write of the rows that the commit used.
 *     Any lock manager publishes the commit after it
 */
public record CommitTime(long wallMillis, long expiryMillis, long position) {
    /** Of a commit below feature level 5. */
    public static final CommitTime UNKNOWN = new CommitTime(0, 0, 0);

    ByteSink write(ByteSink out) {
        return out.writeVarLong(wallMillis).writeVarLong(expiryMillis).writeVarLong(position);
    }

    static CommitTime read(ByteSource in) {
        return new CommitTime(in.readVarLong(), in.readVarLong(), in.readVarLong());
    }
}
