package io.twinlog.checker;

import io.twinlog.checker.history.Key;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What must come before what. The first nodes are the transactions. Anonymous nodes stand for instants and for unseen
 * writes, and keep the number of edges linear.
 */
final class Graph {
    static final int NO_EDGE = -1;

    /** Why an edge's start comes before its end. Those that follow from the data alone are first. */
    enum Reason {
        OVERWRITTEN("whose write is followed by that of"),
        SEEN("whose write is seen by"),
        READ_BEFORE("which does not see the write of"),
        SCANNED_BEFORE("whose scan does not see the write of"),
        REAL_TIME("which is answered before the start of"),
        VERSION("whose version puts it before");

        final String phrase;

        Reason(String phrase) {
            this.phrase = phrase;
        }
    }

    private final int transactions;
    private int nodes;
    private int edges;
    private int[] firstEdge;
    private int[] nextEdge = new int[64];
    private int[] targets = new int[64];
    private Reason[] reasons = new Reason[64];
    private @Nullable Key[] keys = new Key[64];

    Graph(int transactions) {
        this.transactions = transactions;
        nodes = transactions;
        firstEdge = new int[transactions + 64];
        Arrays.fill(firstEdge, NO_EDGE);
    }

    int addAnonymous() {
        if (nodes == firstEdge.length) {
            firstEdge = Arrays.copyOf(firstEdge, nodes + nodes / 2);
        }
        firstEdge[nodes] = NO_EDGE;
        return nodes++;
    }

    void add(int from, int to, Reason reason, @Nullable Key key) {
        if (from == to) {
            return;
        }
        if (edges == targets.length) {
            int capacity = edges + edges / 2;
            nextEdge = Arrays.copyOf(nextEdge, capacity);
            targets = Arrays.copyOf(targets, capacity);
            reasons = Arrays.copyOf(reasons, capacity);
            keys = Arrays.copyOf(keys, capacity);
        }
        nextEdge[edges] = firstEdge[from];
        targets[edges] = to;
        reasons[edges] = reason;
        keys[edges] = key;
        firstEdge[from] = edges++;
    }

    int nodes() {
        return nodes;
    }

    boolean isTransaction(int node) {
        return node < transactions;
    }

    int firstEdge(int node) {
        return firstEdge[node];
    }

    int nextEdge(int edge) {
        return nextEdge[edge];
    }

    int target(int edge) {
        return targets[edge];
    }

    Reason reason(int edge) {
        return reasons[edge];
    }

    @Nullable
    Key key(int edge) {
        return keys[edge];
    }
}
