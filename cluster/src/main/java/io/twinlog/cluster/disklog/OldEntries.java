package io.twinlog.cluster.disklog;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.ports.Store;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.StoredRow;
import io.twinlog.raft.Entry;
import java.util.Optional;

/**
 * Finds places to cut among the entries that the tables had flushed before this start. The places of those flushes are forgotten,
 * so it reads the oldest entries as they come to be cut.
 */
final class OldEntries {
    private static final int PAGE_ROWS = 10_000;

    private final Store store;
    private final ClusterSettings.Sizes sizes;
    private final long lastIndex;
    private LogMark measured;

    /** Set while it reads, and for good once a page could not be read. */
    private boolean isHeld;

    OldEntries(Store store, ClusterSettings.Sizes sizes, LogMark start, long lastIndex) {
        this.store = store;
        this.sizes = sizes;
        this.measured = start;
        this.lastIndex = lastIndex;
    }

    /**
     * Returns a place to cut if it has found one, and looks for the next if that is a whole step further.
     *
     * @param mostBytes the latest place at which the log may be cut, as in {@link LogMark#bytes}
     */
    Optional<LogMark> nextCut(LogMark start, long mostBytes) {
        if (isHeld || start.index() >= lastIndex) {
            return Optional.empty();
        }
        LogMark found = measured;
        if (found.index() < lastIndex && found.bytes() + sizes.tableFlushBytes() <= mostBytes) {
            isHeld = true;
            readUpTo(mostBytes);
        }
        return found.index() > start.index() && found.bytes() <= mostBytes ? Optional.of(found) : Optional.empty();
    }

    private void readUpTo(long mostBytes) {
        byte[] from = LogKeys.entry(measured.index() + 1);
        store.scanSpare(from, LogKeys.entry(lastIndex + 1), PAGE_ROWS, sizes.appendBytes(), page -> {
            for (StoredRow row : page.rows()) {
                Entry entry = RaftCodec.readEntry(new ByteSource(row.value()));
                if (entry.index() != measured.index() + 1) {
                    return;
                }
                if (measured.bytes() + entry.sizeInBytes() > mostBytes) {
                    isHeld = false;
                    return;
                }
                measured = new LogMark(entry.position(), measured.bytes() + entry.sizeInBytes());
            }
            if (page.more()) {
                readUpTo(mostBytes);
            } else {
                isHeld = measured.index() < lastIndex;
            }
        });
    }
}
