package io.twinlog.server.embedded;

import io.twinlog.cluster.ClusterStatus.Contact;
import io.twinlog.cluster.ClusterStatus.SeatStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of this JVM. A program that closes a whole cluster in turn would wait for ever at the first node that the rest
 * cannot spare. So that node lingers: its {@code close} returns, and it serves on until the others are closed too.
 */
final class EmbeddedNodes {
    private static final Map<String, EmbeddedNodes> BY_ADDRESS = new ConcurrentHashMap<>();
    /** Those whose {@code start} has returned while a closed node still had their address. */
    private static final Map<String, EmbeddedNodes> SUCCESSORS = new ConcurrentHashMap<>();

    private static final long LOOK_MILLIS = 10;

    private final String address;
    private final ExitRequest exitRequest;
    private final CompletableFuture<?> ended;
    /** Has the addresses of the cluster's seats, once this node lingers. */
    private final CompletableFuture<List<String>> lingering = new CompletableFuture<>();

    EmbeddedNodes(String address, ExitRequest exitRequest, CompletableFuture<@Nullable Void> ended) {
        this.address = address;
        this.exitRequest = exitRequest;
        this.ended = ended.handle((_, _) -> {
            SUCCESSORS.remove(address, this);
            return BY_ADDRESS.remove(address, this);
        });
    }

    /**
     * Waits for a node that lingers at this address, since it still has the port and the folder. If only the start of another
     * seat can free that one, the caller of this start must be let go, for it may be the one to make that start.
     *
     * @return false if this node was closed or killed meanwhile. A kill ends the other one too
     */
    boolean awaitPredecessor(long patienceMillis, Runnable letCallerGo) throws IOException {
        EmbeddedNodes earlier = BY_ADDRESS.get(address);
        if (earlier == null || !earlier.lingering.isDone()) {
            return true;
        }
        long since = System.nanoTime();
        while (!earlier.ended.isDone() && exitRequest.stillWaitsAfter(LOOK_MILLIS) && !exitRequest.isGiven()) {
            if (!earlier.needsAnotherStart()) {
                since = System.nanoTime();
            } else if (System.nanoTime() - since > TimeUnit.MILLISECONDS.toNanos(patienceMillis)) {
                if (SUCCESSORS.computeIfAbsent(address, _ -> this) != this) {
                    throw new IOException("cannot listen on " + address + ": another node was started there");
                }
                letCallerGo.run();
            }
        }
        if (!exitRequest.waits()) {
            earlier.exitRequest.end(false);
            earlier.ended.join();
        }
        return !exitRequest.isGiven();
    }

    private boolean needsAnotherStart() {
        List<String> seats = lingering.join();
        long others = seats.stream()
                .filter(seat -> !seat.equals(address) && BY_ADDRESS.containsKey(seat))
                .count();
        return exitRequest.waits() && 2 * others <= seats.size();
    }

    void enter() {
        BY_ADDRESS.put(address, this);
        SUCCESSORS.remove(address, this);
    }

    /** Begins to linger if every running seat is in this JVM, and only another start or close there can end the wait. */
    boolean lingerIfStuck(List<SeatStatus> seats) {
        List<String> addresses = seats.stream().map(SeatStatus::address).toList();
        long open = countOpen(addresses);
        return open > 0
                && 2 * open <= seats.size()
                && seats.stream()
                        .allMatch(seat -> seat.contact() != Contact.HEARD || BY_ADDRESS.containsKey(seat.address()))
                && lingering.complete(addresses);
    }

    private static long countOpen(List<String> addresses) {
        return addresses.stream().filter(EmbeddedNodes::isOpenAt).count();
    }

    /** A node that is about to take this one's place keeps the cluster open as much as one at that address does. */
    boolean isOpenHereOrAt(String other) {
        return isOpenAt(address) || isOpenAt(other);
    }

    private static boolean isOpenAt(String address) {
        return isOpen(SUCCESSORS.get(address)) || isOpen(BY_ADDRESS.get(address));
    }

    private static boolean isOpen(@Nullable EmbeddedNodes node) {
        return node != null && !node.exitRequest.isGiven();
    }

    /** The last of a cluster's nodes to be closed also waits for those that linger. */
    void awaitClose() {
        CompletableFuture.anyOf(ended, lingering).join();
        leftLingering().forEach(node -> node.ended.join());
    }

    /** So does the last to be killed, unless they go on waiting, as they do for a silent seat that may hold the memory tables. */
    void awaitEnd(long patienceMillis) {
        ended.join();
        for (EmbeddedNodes node : leftLingering()) {
            if (node.exitRequest.stillWaitsAfter(patienceMillis)) {
                return;
            }
            node.ended.join();
        }
    }

    /** The nodes of this one's cluster that linger, if none of its nodes is open. */
    private List<EmbeddedNodes> leftLingering() {
        return lingeringInOurCluster().stream()
                .filter(node -> countOpen(node.lingering.join()) == 0)
                .toList();
    }

    List<EmbeddedNodes> lingeringInOurCluster() {
        return BY_ADDRESS.values().stream()
                .filter(node -> node.lingering.getNow(List.of()).contains(address))
                .toList();
    }

    /** Such a node has the next turn to go, since a program that restarts its nodes in order starts it again first. */
    boolean waitsForAnOpenNode() {
        return exitRequest.waits() && countOpen(lingering.getNow(List.of())) > 0;
    }
}
