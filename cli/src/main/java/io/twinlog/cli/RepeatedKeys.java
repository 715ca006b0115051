package io.twinlog.cli;

import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import java.util.List;
import java.util.UUID;
import org.agrona.collections.LongHashSet;

/** Counts the rows of a file that have the key of an earlier one. It remembers a hash of each of the first keys. */
final class RepeatedKeys {
    /** Their hashes take 32 MiB. */
    private static final int MOST_KEYS = 2_500_000;

    private final LongHashSet seen = new LongHashSet();
    private long count;
    private long firstLine;

    void add(List<Value> key, long line) {
        long hash = UUID.nameUUIDFromBytes(Keys.encode(key)).getLeastSignificantBits();
        if (seen.size() < MOST_KEYS ? !seen.add(hash) : seen.contains(hash)) {
            firstLine = count++ == 0 ? line : firstLine;
        }
    }

    long count() {
        return count;
    }

    /** Ends a sentence about the imported rows. */
    String remark() {
        return count == 0
                ? ""
                : ", of which %s%d overwrote an earlier row with the same key, first at line %d"
                        .formatted(seen.size() < MOST_KEYS ? "" : "at least ", count, firstLine);
    }
}
