package io.twinlog.core.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What has been fetched for one request. It keeps this itself, because the cache may not. */
public final class Fetched implements DiskReader.Asker {
    private final NavigableMap<byte[], Found> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableMap<byte[], List<Found>> ranges = new TreeMap<>(Arrays::compareUnsigned);
    private long bytes;
    private boolean abandoned;

    void add(Found found) {
        bytes += found.bytes();
        if (found.wanted().to() == null) {
            Found replaced = rows.put(found.wanted().from(), found);
            bytes -= replaced == null ? 0 : replaced.bytes();
            return;
        }
        List<Found> sameStart = ranges.computeIfAbsent(found.wanted().from(), _ -> new ArrayList<>());
        Found replaced = range(found.wanted().from(), found.wanted().to());
        if (replaced != null) {
            sameStart.remove(replaced);
            bytes -= replaced.bytes();
        }
        sameStart.add(found);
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

    public long bytes() {
        return bytes;
    }

    @Nullable
    Found row(byte[] key) {
        return rows.get(key);
    }

    @Nullable
    Found range(byte[] from, byte[] to) {
        for (Found found : ranges.getOrDefault(from, List.of())) {
            if (Arrays.equals(found.wanted().to(), to)) {
                return found;
            }
        }
        return null;
    }
}
