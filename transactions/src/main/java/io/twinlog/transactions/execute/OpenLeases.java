package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import org.jspecify.annotations.Nullable;

/** Lets the loop look at leases while the workers run. It alone writes them, so what it sees without a latch is exact. */
public final class OpenLeases {
    private final MemoryState memory;
    private final TableAccess access;
    private final ByteSink row = new ByteSink();

    public OpenLeases(MemoryState memory) {
        this.memory = memory;
        this.access = memory.tables().store().newAccess(TableAccess.Mode.READING);
    }

    /** Null if the lease is not open, and now and then if it is. */
    public @Nullable LeaseRow find(Version granted) {
        row.truncate(0);
        RowKey key = new RowKey(LeaseRow.key(granted.position()));
        if (granted.epoch() != memory.epoch()
                || access.peek(memory.tables().table(TableRef.LEASES.id()), key, row) < 0) {
            return null;
        }
        LeaseRow lease = LeaseRow.read(granted.position(), new ByteSource(row.array(), 0, row.size()));
        return lease.closed() ? null : lease;
    }
}
