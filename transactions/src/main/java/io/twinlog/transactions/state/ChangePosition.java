package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;

/**
 * A place in the {@link ChangeLog}: just after a commit, or where the log began.
 *
 * @param timeMillis by the lock manager's wall clock
 * @param expiryMillis the same moment by the {@link ExpiryClock}, or an earlier one. Zero if no row could expire yet
 * @param chain a checksum of every commit up to here, which tells apart histories that have the same versions
 */
public record ChangePosition(Version version, long timeMillis, long expiryMillis, long chain) {
    public ByteSink write(ByteSink out) {
        version.write(out);
        return out.writeVarLong(timeMillis).writeVarLong(expiryMillis).writeLong(chain);
    }

    public static ChangePosition read(ByteSource in) {
        return new ChangePosition(Version.read(in), in.readVarLong(), in.readVarLong(), in.readLong());
    }
}
