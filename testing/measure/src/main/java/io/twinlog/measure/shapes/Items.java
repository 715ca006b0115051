package io.twinlog.measure.shapes;

import io.twinlog.bench.load.Findings;
import java.util.BitSet;

/** What the answers so far imply about one lane's items: a revision and a bit for each child, in eight bytes. */
final class Items {
    private static final int CHILD_BITS = ItemRows.MOST_CHILDREN;
    private static final long CHILD_MASK = (1 << CHILD_BITS) - 1;

    private final int lanes;
    private final long[] state;
    private final Findings wrong;

    /** Items on which a call may have taken effect unseen. */
    private final BitSet doubtful = new BitSet();

    Items(int items, int lanes, Findings wrong) {
        this.lanes = lanes;
        this.wrong = wrong;
        state = new long[Math.ceilDiv(items, lanes)];
    }

    long revision(int item) {
        return state[item / lanes] >>> CHILD_BITS;
    }

    long children(int item) {
        return state[item / lanes] & CHILD_MASK;
    }

    void doubt(int item) {
        doubtful.set(item);
    }

    boolean isDoubtful(int item) {
        return doubtful.get(item);
    }

    int doubtfulCount() {
        return doubtful.cardinality();
    }

    /** Takes the calls on each item in their serial order. */
    void judge(ItemCall call) {
        long revision = revision(call.key);
        long children = children(call.key);
        boolean right = switch (call.operation) {
            case PUT, GET -> call.found == revision;
            case DELETE -> call.found == revision && call.foundChildren == Long.bitCount(children);
            case FIND -> call.found == (call.revision == revision ? revision : ItemRows.ABSENT);
            case ADD_CHILD -> call.foundChildren == (children & 1L << call.child);
            case SCAN_CHILDREN -> call.foundChildren == children;
        };
        if (!right && !isDoubtful(call.key)) {
            wrong.add("%s at version %s found revision %d and children %d, but the item had %d and %d"
                    .formatted(call, call.version(), call.found, call.foundChildren, revision, children));
        }
        state[call.key / lanes] = switch (call.operation) {
            case PUT -> call.revision << CHILD_BITS | children;
            case DELETE -> 0;
            case ADD_CHILD -> revision << CHILD_BITS | children | 1L << call.child;
            case GET, FIND, SCAN_CHILDREN -> revision << CHILD_BITS | children;
        };
    }
}
