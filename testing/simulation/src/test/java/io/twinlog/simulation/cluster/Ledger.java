package io.twinlog.simulation.cluster;

import java.util.HashMap;
import java.util.Map;

/** The one history that all nodes of a {@link ToyCluster} must agree on, as a digest of the state after each entry. */
final class Ledger {
    private record Place(long epoch, long index) {}

    private final Map<Long, Long> disk = new HashMap<>();
    private final Map<Place, Long> memory = new HashMap<>();
    long memoryEntries;
    long diskEntries;

    void disk(long index, long digest) {
        if (isNew(disk, index, digest)) {
            diskEntries++;
        }
    }

    void memory(long epoch, long index, long digest) {
        if (isNew(memory, new Place(epoch, index), digest)) {
            memoryEntries++;
        }
    }

    private static <K> boolean isNew(Map<K, Long> history, K place, long digest) {
        Long first = history.putIfAbsent(place, digest);
        if (first != null && first != digest) {
            throw new AssertionError("two nodes differ after entry " + place);
        }
        return first == null;
    }
}
