package io.twinlog.server.cluster;

import io.twinlog.raft.Entry;
import io.twinlog.raft.Message.Append;
import io.twinlog.raft.Position;
import io.twinlog.raft.Progress;
import io.twinlog.server.cluster.PeerMessage.Consensus;
import io.twinlog.server.cluster.PeerMessage.Forward;
import io.twinlog.server.port.Lane;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Halves what a leader sends: followers are paired, and one of each pair passes the leader's messages on to the other,
 * who answers the leader itself. Entries that the relay was just sent are named rather than sent again.
 */
final class Relays {
    private static final int RECENT_APPENDS = 16;

    private final Context context;
    private final Map<String, String> relayOf = new HashMap<>();
    /** On the leader, by the relay that they went to; on a relay, by the leader that they came from. */
    private final Map<String, Deque<Append>> recent = new HashMap<>();

    private long pairAt = Long.MIN_VALUE;

    Relays(Context context) {
        this.context = context;
    }

    /** Only followers that answer are paired, so both go back to direct when either stops. */
    void pair(List<Progress> followers) {
        pairAt = context.now() + context.pace.urgent();
        long since = context.now() - 2 * context.pace.heartbeat();
        relayOf.clear();
        int pairs = followers.size() / 2;
        for (int i = 0; i < pairs; i++) {
            List<Progress> both = List.of(followers.get(i), followers.get(followers.size() - pairs + i));
            if (both.stream().allMatch(one -> one.heardAtNanos() > since && one.acknowledged() > 0 && !one.copying())) {
                relayOf.put(
                        both.getLast().member().seat(), both.getFirst().member().seat());
            }
        }
    }

    boolean pairingDue() {
        return context.now() >= pairAt;
    }

    void send(String seat, Consensus consensus) {
        String relay = relayOf.get(seat);
        if (relay == null) {
            remember(seat, consensus);
            context.send(seat, Lane.MEMORY_LOG, consensus);
        } else if (consensus.message() instanceof Append append
                && !find(relay, append.previous(), append.entries().size()).isEmpty()) {
            Consensus header = withEntries(consensus, append, List.of());
            context.send(
                    relay, Lane.MEMORY_LOG, new Forward(seat, append.entries().size(), header));
        } else {
            context.send(relay, Lane.MEMORY_LOG, new Forward(seat, 0, consensus));
        }
    }

    void remember(String seat, Consensus consensus) {
        if (consensus.message() instanceof Append append && !append.entries().isEmpty()) {
            Deque<Append> appends = recent.computeIfAbsent(seat, _ -> new ArrayDeque<>());
            appends.addFirst(append);
            if (appends.size() > RECENT_APPENDS) {
                appends.removeLast();
            }
        }
    }

    void forward(String leader, Forward forward) {
        Consensus consensus = forward.consensus();
        if (forward.omitted() > 0 && consensus.message() instanceof Append append) {
            List<Entry> entries = find(leader, append.previous(), forward.omitted());
            if (entries.isEmpty() || entries.getLast().term() != append.term()) {
                return;
            }
            consensus = withEntries(consensus, append, entries);
        }
        context.ports
                .network()
                .send(
                        context.addressOf(forward.toSeat()),
                        Lane.MEMORY_LOG,
                        PeerCodec.encode(context.clusterId(), leader, consensus));
    }

    private List<Entry> find(String seat, Position previous, int count) {
        for (Append append : recent.getOrDefault(seat, new ArrayDeque<>())) {
            if (append.previous().equals(previous)
                    && append.entries().size() == count
                    && append.entries().getLast().term() == append.term()) {
                return append.entries();
            }
        }
        return List.of();
    }

    private static Consensus withEntries(Consensus consensus, Append append, List<Entry> entries) {
        return new Consensus(
                consensus.epoch(),
                consensus.fromId(),
                consensus.toId(),
                new Append(append.term(), append.attempt(), append.previous(), entries, append.commit()));
    }
}
