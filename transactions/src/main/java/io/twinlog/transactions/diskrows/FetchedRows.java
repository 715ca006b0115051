package io.twinlog.transactions.diskrows;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What has been fetched for one request. It keeps this itself, because the cache may not. */
public final class FetchedRows implements DiskReader.Asker {
    private final NavigableMap<byte[], FetchResult> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableMap<FetchRequest, FetchResult> ranges = new TreeMap<>(FetchRequest.BY_KEYS);
    // The loop reads these two while a worker owns the rest.
    private volatile long bytes;
    private volatile boolean abandoned;

    /** Only the loop uses it. */
    private long firstFetchAfter = Long.MAX_VALUE;

    private String credential = "";

    /** Call this before the first fetch. */
    public FetchedRows by(String name) {
        credential = name;
        return this;
    }

    @Override
    public String credential() {
        return credential;
    }

    public void addAll(List<FetchResult> all) {
        long total = bytes;
        for (FetchResult found : all) {
            FetchResult replaced = add(found);
            total += found.bytes() - (replaced == null ? 0 : replaced.bytes());
        }
        bytes = total;
    }

    /** Returns what it replaces. */
    private @Nullable FetchResult add(FetchResult found) {
        FetchRequest wanted = found.wanted();
        return wanted.to() == null ? rows.put(wanted.from(), found) : ranges.put(wanted, found);
    }

    /** The request is over. A fetch may still be queued for it, which must then cost neither memory nor disk. */
    public void abandon() {
        abandoned = true;
        rows.clear();
        ranges.clear();
    }

    @Override
    public boolean isAbandoned() {
        return abandoned;
    }

    @Override
    public boolean hasBegun() {
        return bytes > 0;
    }

    @Override
    public long firstFetchAfter(long diskIndex) {
        firstFetchAfter = Math.min(firstFetchAfter, diskIndex);
        return firstFetchAfter;
    }

    public long bytes() {
        return bytes;
    }

    @Nullable
    FetchResult row(byte[] key) {
        return rows.get(key);
    }

    @Nullable
    FetchResult range(FetchRequest wanted) {
        return ranges.get(wanted);
    }
}
