package io.twinlog.bench.wave;

import io.twinlog.bench.load.Findings;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Checks the changes to one disk table, each of which adds one to its row's revision and returns the revision before.
 * A row's changes must have seen 0, 1, 2… between them, and none may miss one that was answered before it was sent.
 */
final class Revisions {
    private final String table;
    private final AtomicIntegerArray answered;
    private final long[] sumSeen;
    private final BitSet doubtful = new BitSet();
    private final Findings wrong;

    Revisions(String table, int rows, Findings wrong) {
        this.table = table;
        this.wrong = wrong;
        answered = new AtomicIntegerArray(rows);
        sumSeen = new long[rows];
    }

    /** The least revision that a change or a current read sent now may see. Any thread may ask. */
    int floor(int row) {
        return answered.get(row);
    }

    /** Any thread may call it. */
    void read(int row, int floor, long seen) {
        if (seen < floor) {
            wrong.add("a call saw revision %d in row %d of %s, after %d changes".formatted(seen, row, table, floor));
        }
    }

    void changed(int row, int floor, long seen) {
        read(row, floor, seen);
        answered.incrementAndGet(row);
        sumSeen[row] += seen;
    }

    void unknown(int row) {
        doubtful.set(row);
    }

    boolean isDoubtful(int row) {
        return doubtful.get(row);
    }

    boolean fitsFinal(int row, long revision) {
        long count = answered.get(row);
        return isDoubtful(row) ? revision >= count : revision == count && sumSeen[row] == count * (count - 1) / 2;
    }
}
