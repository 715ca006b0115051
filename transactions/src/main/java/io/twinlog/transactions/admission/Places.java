package io.twinlog.transactions.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Something that is counted against a limit, such as clients or watches. One credential may take all that the limit allows. So a
 * quarter more is kept for the others, of which nobody may hold more than is still free. One thread uses it.
 */
public final class Places {
    private final long limit;
    private final Map<String, Long> held = new HashMap<>();
    private long taken;

    public Places(long limit) {
        this.limit = limit;
    }

    public boolean hasRoom(String credential, long count) {
        return taken + count <= limit || held.getOrDefault(credential, 0L) + count <= limit + limit / 4 - taken;
    }

    /** A negative count gives places back. */
    public void add(String credential, long count) {
        taken += count;
        held.merge(credential, count, (before, more) -> before + more == 0 ? null : before + more);
    }

    public boolean isHeldBy(String credential) {
        return held.containsKey(credential);
    }

    public long taken() {
        return taken;
    }
}
