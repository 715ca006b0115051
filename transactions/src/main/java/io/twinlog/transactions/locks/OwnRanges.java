package io.twinlog.transactions.locks;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The ranges that one owner has locked, in order. So it finds out with a few comparisons whether one of them covers a span. */
final class OwnRanges {
    private record Kind(int tableId, boolean exclusive) {}

    /** By their starts. None covers another of its kind, so their ends are in order too. */
    private final Map<Kind, NavigableMap<byte[], Span>> ranges = new HashMap<>();

    boolean cover(int tableId, Span span, boolean exclusive) {
        NavigableMap<byte[], Span> ofKind = ranges.get(new Kind(tableId, exclusive));
        Map.Entry<byte[], Span> nearest = ofKind == null ? null : ofKind.floorEntry(span.from());
        return (nearest != null && nearest.getValue().covers(span)) || (!exclusive && cover(tableId, span, true));
    }

    /** For a range that they do not cover. */
    void add(int tableId, Span range, boolean exclusive) {
        NavigableMap<byte[], Span> ofKind =
                ranges.computeIfAbsent(new Kind(tableId, exclusive), _ -> new TreeMap<>(Arrays::compareUnsigned));
        Iterator<Span> later = ofKind.tailMap(range.from(), true).values().iterator();
        while (later.hasNext() && range.covers(later.next())) {
            later.remove();
        }
        ofKind.put(range.from(), range);
    }
}
