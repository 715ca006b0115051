package io.twinlog.server.locks;

import io.twinlog.protocol.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The locks on one table, arranged so that those that overlap a span are found without looking at the others. */
final class TableLocks {
    private final NavigableMap<byte[], List<Lock>> prefixes = new TreeMap<>(Arrays::compareUnsigned);
    private final List<Lock> ranges = new ArrayList<>();

    void add(Lock lock) {
        if (lock.span().isPrefix()) {
            prefixes.computeIfAbsent(lock.span().from(), _ -> new ArrayList<>(2))
                    .add(lock);
        } else {
            ranges.add(lock);
        }
    }

    void remove(Lock lock) {
        List<Lock> locks = lock.span().isPrefix()
                ? Objects.requireNonNull(prefixes.get(lock.span().from()))
                : ranges;
        locks.remove(lock);
        if (lock.span().isPrefix() && locks.isEmpty()) {
            prefixes.remove(lock.span().from());
        }
    }

    int rangeCount() {
        return ranges.size();
    }

    boolean isEmpty() {
        return prefixes.isEmpty() && ranges.isEmpty();
    }

    List<Lock> overlapping(Span span) {
        List<Lock> found = new ArrayList<>();
        byte[] from = span.from();
        for (int end = 0; end < from.length; end = Keys.columnEnd(from, end)) {
            found.addAll(prefixes.getOrDefault(Arrays.copyOf(from, end), List.of()));
        }
        byte[] to = span.to();
        (to == null ? prefixes.tailMap(from) : prefixes.subMap(from, to))
                .values()
                .forEach(found::addAll);
        for (Lock range : ranges) {
            if (range.span().overlaps(span)) {
                found.add(range);
            }
        }
        return found;
    }
}
