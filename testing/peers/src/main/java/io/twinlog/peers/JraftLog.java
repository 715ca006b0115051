package io.twinlog.peers;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A SOFAJRaft log in memory. It takes no snapshots, and forgets all but its last 256 MiB, so a follower that falls that
 * far behind is lost. That spares it work which a real store would have to do.
 */
final class JraftLog implements LogStorage {
    private static final long KEPT_BYTES = 256L << 20;

    private final NavigableMap<Long, LogEntry> entries = new TreeMap<>();
    private long bytes;

    @Override
    public boolean init(LogStorageOptions options) {
        return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public long getFirstLogIndex() {
        return 1;
    }

    @Override
    public synchronized long getLastLogIndex() {
        return entries.isEmpty() ? 0 : entries.lastKey();
    }

    @Override
    public synchronized @Nullable LogEntry getEntry(long index) {
        return entries.get(index);
    }

    @Override
    @SuppressWarnings("deprecation")
    public long getTerm(long index) {
        LogEntry entry = getEntry(index);
        return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public synchronized boolean appendEntry(LogEntry entry) {
        entries.put(entry.getId().getIndex(), entry);
        bytes += size(entry);
        while (bytes > KEPT_BYTES && entries.size() > 1) {
            bytes -= size(entries.pollFirstEntry().getValue());
        }
        return true;
    }

    private static int size(LogEntry entry) {
        return entry.getData() == null ? 0 : entry.getData().capacity();
    }

    @Override
    public int appendEntries(List<LogEntry> more) {
        more.forEach(this::appendEntry);
        return more.size();
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        return true;
    }

    @Override
    public synchronized boolean truncateSuffix(long lastIndexKept) {
        while (getLastLogIndex() > lastIndexKept) {
            bytes -= size(entries.pollLastEntry().getValue());
        }
        return true;
    }

    @Override
    public boolean reset(long nextLogIndex) {
        return truncateSuffix(0);
    }
}
