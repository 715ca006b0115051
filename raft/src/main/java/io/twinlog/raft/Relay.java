package io.twinlog.raft;

import io.twinlog.raft.Message.Forward;
import io.twinlog.raft.Message.Relayed;
import java.util.List;

/** A follower's work for its leader: it passes entries to other followers, under the leader's name and term. */
final class Relay {
    private final Member leader;
    private final DurableState state;
    private final RaftHost host;
    private final Tuning tuning;

    Relay(Member leader, DurableState state, RaftHost host, Tuning tuning) {
        this.leader = leader;
        this.state = state;
        this.host = host;
        this.tuning = tuning;
    }

    /** It need not have the entries before these, so one late relay holds up no other. */
    void passOn(Relayed relayed) {
        for (Route route : relayed.onward()) {
            host.send(
                    route.to(),
                    new Relayed(
                            relayed.term(),
                            leader,
                            relayed.previous(),
                            relayed.entries(),
                            relayed.commit(),
                            route.onward()));
        }
    }

    /** Sends entries that are committed here, which are the same in every log. It sends none that it no longer has. */
    void forward(Forward order) {
        if (order.through() <= state.log.commitIndex()) {
            state.read(
                    order.after(),
                    order.through(),
                    tuning.relayedBytes(),
                    (previous, entries) -> host.send(
                            order.to(),
                            new Relayed(order.term(), leader, previous, entries, order.commit(), List.of())));
        }
    }
}
