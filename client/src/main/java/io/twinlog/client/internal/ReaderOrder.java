package io.twinlog.client.internal;

import java.util.ArrayList;
import java.util.List;

/**
 * The order in which a client prefers nodes for its reads: those that the application named, and then its own random order. That
 * one has no reason to return to a node that stalled. Its neighbours may be stalled too, so the place goes to whichever of the
 * next few answers first.
 */
final class ReaderOrder {
    /** Enough to include one outside any zone of three. */
    private static final int CONTENDERS = 3;

    private final List<KnownNode> nodes = new ArrayList<>();
    private final int named;
    private List<KnownNode> contenders = List.of();

    ReaderOrder(List<KnownNode> named, List<KnownNode> others) {
        this.named = named.size();
        nodes.addAll(named);
        nodes.addAll(others);
    }

    List<KnownNode> bestFirst() {
        return nodes;
    }

    /** Returns the nodes that should now be asked for a sign of life. */
    List<KnownNode> onLate(KnownNode late) {
        List<KnownNode> own = nodes.subList(named, nodes.size());
        if (own.size() < 2 || own.get(0) != late || nodes.indexOf(late) < named) {
            return List.of();
        }
        own.add(own.remove(0));
        contenders = List.copyOf(own.subList(0, Math.min(CONTENDERS, own.size() - 1)));
        return contenders;
    }

    /** For a node that the application has not named. */
    void putLast(KnownNode node) {
        contenders = contenders.stream().filter(other -> other != node).toList();
        if (nodes.remove(node)) {
            nodes.add(node);
        }
    }

    void onSignOfLife(KnownNode node) {
        if (contenders.contains(node)) {
            contenders = List.of();
            nodes.add(named, nodes.remove(nodes.lastIndexOf(node)));
        }
    }
}
