package io.twinlog.bench.wave;

import io.twinlog.bench.load.Findings;
import java.util.BitSet;

/**
 * Checks the changes to one disk table, each of which adds one to its row's revision and returns the revision before.
 * A row's changes must have seen 0, 1, 2… between them, and none may miss one that was answered before it was sent.
 */
final class Revisions {
    private final String table;
    private final int[] answered;
    private final long[] sumSeen;
    private final BitSet doubtful = new BitSet();
    private final Findings wrong;

    Revisions(String table, int rows, Findings wrong) {
        this.table = table;
        this.wrong = wrong;
        answered = new int[rows];
        sumSeen = new long[rows];
    }

    /** The least revision that a change sent now may see. */
    int floor(int row) {
        return answered[row];
    }

    void changed(int row, int floor, long seen) {
        if (seen < floor) {
            wrong.add("a change to row %d of %s saw revision %d, after %d changes".formatted(row, table, seen, floor));
        }
        answered[row]++;
        sumSeen[row] += seen;
    }

    void unknown(int row) {
        doubtful.set(row);
    }

    boolean isDoubtful(int row) {
        return doubtful.get(row);
    }

    boolean fitsFinal(int row, long revision) {
        long count = answered[row];
        return isDoubtful(row) ? revision >= count : revision == count && sumSeen[row] == count * (count - 1) / 2;
    }
}
