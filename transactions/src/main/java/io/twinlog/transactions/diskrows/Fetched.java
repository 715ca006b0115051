package io.twinlog.transactions.diskrows;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What has been fetched for one request. It keeps this itself, because the cache may not. */
public final class Fetched implements DiskReader.Asker {
    private final NavigableMap<byte[], Found> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableMap<Wanted, Found> ranges = new TreeMap<>(Wanted.BY_KEYS);
    // The loop reads these two while a worker owns the rest.
    private volatile long bytes;
    private volatile boolean abandoned;

    /** Only the loop uses it. */
    private long firstFetchAfter = Long.MAX_VALUE;

    private String credential = "";

    /** Call this before the first fetch. */
    public Fetched by(String name) {
        credential = name;
        return this;
    }

    @Override
    public String credential() {
        return credential;
    }

    public void addAll(List<Found> all) {
        long total = bytes;
        for (Found found : all) {
            Found replaced = add(found);
            total += found.bytes() - (replaced == null ? 0 : replaced.bytes());
        }
        bytes = total;
    }

    /** Returns what it replaces. */
    private @Nullable Found add(Found found) {
        Wanted wanted = found.wanted();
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
    Found row(byte[] key) {
        return rows.get(key);
    }

    @Nullable
    Found range(Wanted wanted) {
        return ranges.get(wanted);
    }
}
