package io.twinlog.checker;

import static io.twinlog.checker.Graph.NO_EDGE;

import io.twinlog.checker.Graph.Reason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds a cycle with as few transactions as it can, using only the edges up to a given reason. */
final class CycleSearch {
    /** Edges to follow in search of a smaller cycle, once there is one. */
    private static final long PATIENCE = 50_000_000;

    private static final int UNSET = -1;

    /** An edge of a cycle. */
    record Hop(int from, int edge) {}

    private record Visit(int node, int distance) {}

    private final Graph graph;
    private final Reason weakest;
    private final int[] components;
    private final int[] componentSizes;
    private long effort;

    CycleSearch(Graph graph, Reason weakest) {
        this.graph = graph;
        this.weakest = weakest;
        components = new int[graph.nodes()];
        componentSizes = new int[graph.nodes()];
        findComponents();
    }

    /** The edges of the cycle, starting from a transaction, or none. */
    List<Hop> smallest() {
        List<Hop> best = List.of();
        int bestSize = Integer.MAX_VALUE;
        for (int node = 0; node < graph.nodes() && graph.isTransaction(node); node++) {
            if (bestSize <= 2 || (!best.isEmpty() && effort > PATIENCE)) {
                break;
            }
            List<Hop> cycle = componentSizes[components[node]] > 1 ? through(node, bestSize) : List.of();
            if (!cycle.isEmpty()) {
                best = cycle;
                bestSize = (int) cycle.stream()
                        .filter(hop -> graph.isTransaction(hop.from()))
                        .count();
            }
        }
        return best;
    }

    private boolean usable(int edge) {
        return graph.reason(edge).compareTo(weakest) <= 0;
    }

    /** Breadth first, where only transactions add to the distance. */
    private List<Hop> through(int start, int below) {
        Map<Integer, Hop> reachedBy = new HashMap<>();
        Deque<Visit> queue = new ArrayDeque<>(List.of(new Visit(start, 1)));
        while (!queue.isEmpty() && queue.getFirst().distance() < below) {
            Visit visit = queue.removeFirst();
            for (int edge = graph.firstEdge(visit.node()); edge != NO_EDGE; edge = graph.nextEdge(edge)) {
                effort++;
                int next = graph.target(edge);
                if (!usable(edge)
                        || components[next] != components[start]
                        || reachedBy.putIfAbsent(next, new Hop(visit.node(), edge)) != null) {
                    continue;
                }
                if (next == start) {
                    return pathBack(start, reachedBy);
                } else if (graph.isTransaction(next)) {
                    queue.addLast(new Visit(next, visit.distance() + 1));
                } else {
                    queue.addFirst(new Visit(next, visit.distance()));
                }
            }
        }
        return List.of();
    }

    private static List<Hop> pathBack(int start, Map<Integer, Hop> reachedBy) {
        List<Hop> path = new ArrayList<>();
        for (Hop hop = reachedBy.get(start);
                hop != null;
                hop = hop.from() == start ? null : reachedBy.get(hop.from())) {
            path.add(hop);
        }
        return path.reversed();
    }

    /** Tarjan's algorithm, with an explicit stack because paths are millions long. */
    private void findComponents() {
        int nodes = graph.nodes();
        int[] order = new int[nodes];
        int[] lowest = new int[nodes];
        int[] pendingEdge = new int[nodes];
        int[] path = new int[nodes];
        int[] open = new int[nodes];
        Arrays.fill(order, UNSET);
        Arrays.fill(components, UNSET);
        int visited = 0;
        int openCount = 0;
        for (int root = 0; root < nodes; root++) {
            int depth = order[root] == UNSET ? 0 : -1;
            path[0] = root;
            while (depth >= 0) {
                int node = path[depth];
                if (order[node] == UNSET) {
                    order[node] = visited++;
                    lowest[node] = order[node];
                    pendingEdge[node] = graph.firstEdge(node);
                    open[openCount++] = node;
                }
                int edge = pendingEdge[node];
                if (edge != NO_EDGE) {
                    pendingEdge[node] = graph.nextEdge(edge);
                    int next = graph.target(edge);
                    if (usable(edge) && order[next] == UNSET) {
                        path[++depth] = next;
                    } else if (usable(edge) && components[next] == UNSET) {
                        lowest[node] = Math.min(lowest[node], order[next]);
                    }
                    continue;
                }
                while (lowest[node] == order[node] && components[node] == UNSET) {
                    components[open[--openCount]] = node;
                    componentSizes[node]++;
                }
                if (--depth >= 0) {
                    lowest[path[depth]] = Math.min(lowest[path[depth]], lowest[node]);
                }
            }
        }
    }
}
