package io.twinlog.client.internal;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The calls in flight that may write a disk table. They have credit of their own, and leave a quarter of the client's window to the
 * others, so that no disk holds up a call that does not need it.
 */
final class DiskLane {
    private final int mostCalls;
    private final long mostBytes;

    /** What each takes of the credit, by its number, until the node has counted it. */
    private final Map<Long, Long> uncounted = new LinkedHashMap<>();

    private final Set<Call> calls = Collections.newSetFromMap(new IdentityHashMap<>());
    private long uncountedBytes;
    private long countedThrough;
    private long bytes;

    DiskLane(int callsInWindow, long bytesInWindow) {
        mostCalls = callsInWindow / 4 * 3;
        mostBytes = bytesInWindow / 4 * 3;
    }

    /** A call that holds locks, or a row's turn, must not wait behind others. */
    static boolean isFor(Call call, Schema schema) {
        Statement statement = call.statement();
        return call.place > 0 && statement != null && statement.mayWriteDisk(schema);
    }

    boolean hasRoom(Reply.DiskCredit credit) {
        if (credit.through() != countedThrough) {
            countedThrough = credit.through();
            for (Iterator<Map.Entry<Long, Long>> all = uncounted.entrySet().iterator(); all.hasNext(); ) {
                Map.Entry<Long, Long> oldest = all.next();
                if (oldest.getKey() > countedThrough) {
                    break;
                }
                uncountedBytes -= oldest.getValue();
                all.remove();
            }
        }
        return uncountedBytes < credit.bytes() && calls.size() < mostCalls && bytes < mostBytes;
    }

    void onSent(Call call) {
        long weight = (long) call.bytes + Reply.DiskCredit.BYTES_BESIDE_A_CALL;
        uncounted.put(call.sequence, weight);
        uncountedBytes += weight;
        calls.add(call);
        bytes += call.bytes;
    }

    void onEnded(Call call) {
        if (!calls.isEmpty() && calls.remove(call)) {
            Long weight = uncounted.remove(call.sequence);
            uncountedBytes -= weight == null ? 0 : weight;
            bytes -= call.bytes;
        }
    }
}
