package io.twinlog.core.manager;

import io.twinlog.core.transactions.Room;
import org.agrona.collections.Long2LongHashMap;

/**
 * Shares out the room for the results of disk commits, from a commit's last run until its outcome is dropped. A dead client
 * keeps its part for minutes, so no client may take what the others need. Safe on any thread.
 */
final class OutcomeRoom {
    /** Results up to this size may take so much more, whoever's they are, since a busy client has many. */
    private static final int SMALL_RESULT_BYTES = 1024;

    private static final long SMALL_RESULTS_BYTES = 8 << 20;

    /** What a node keeps for an outcome beside its result. */
    private static final int OUTCOME_BYTES = 128;

    private final long capacity;
    private final Long2LongHashMap byClient = new Long2LongHashMap(0);
    private long total;

    OutcomeRoom(long capacity) {
        this.capacity = capacity;
    }

    synchronized boolean admits(long clientId, int resultBytes) {
        return total <= (resultBytes <= SMALL_RESULT_BYTES ? capacity + SMALL_RESULTS_BYTES : capacity / 2)
                || Room.isWithinShare(byClient.get(clientId), (long) OUTCOME_BYTES + resultBytes, total, capacity);
    }

    void take(long clientId, int resultBytes) {
        add(clientId, (long) OUTCOME_BYTES + resultBytes);
    }

    void giveBack(long clientId, int resultBytes) {
        add(clientId, -((long) OUTCOME_BYTES + resultBytes));
    }

    private synchronized void add(long clientId, long bytes) {
        total += bytes;
        long held = byClient.get(clientId) + bytes;
        if (held == 0) {
            byClient.remove(clientId);
        } else {
            byClient.put(clientId, held);
        }
    }
}
