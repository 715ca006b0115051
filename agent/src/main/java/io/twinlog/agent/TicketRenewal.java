package io.twinlog.agent;

import io.twinlog.protocol.Generations;
import java.util.List;
import java.util.Objects;

/**
 * Gives every connection a new ticket in rounds, so that none is older than two rounds. A resumption reads the change log from its
 * ticket's version, which must still be there. For the agent's thread.
 */
final class TicketRenewal {
    static final int STEPS_OF_A_ROUND = 600;

    /** After a switch of sites it waits a little for the watch on the users, and then takes at least so many steps at a time. */
    static final int STEPS_BEFORE_A_QUICK_ROUND = 3;

    static final int QUICK_PACE = 20;

    /** A round that is smaller than half a minute of these ends sooner. */
    static final int QUICK_TICKETS_OF_A_STEP = 3000;

    private final OpenConnections connections;
    private List<String> round = List.of();
    private long step;
    private int pace = 1;
    private long generation = -1;

    TicketRenewal(OpenConnections connections) {
        this.connections = connections;
    }

    /** The new site's log has none of the old one's changes, so an old ticket holds only if no user changed after it. */
    void onEpoch(long epoch) {
        if (generation >= 0 && generation != Generations.of(epoch)) {
            round = connections.ids();
            pace = Math.clamp(
                    STEPS_OF_A_ROUND * QUICK_TICKETS_OF_A_STEP / Math.max(1, round.size()),
                    QUICK_PACE,
                    STEPS_OF_A_ROUND);
            step = -STEPS_BEFORE_A_QUICK_ROUND * (long) pace;
        }
        generation = Generations.of(epoch);
    }

    /** Call it once a second. */
    void step() {
        round.subList(startOf(step), startOf(step + pace)).stream()
                .map(connections::holderOf)
                .filter(Objects::nonNull)
                .forEach(OpenConnections.Holder::onChanged);
        step += pace;
        if (step >= STEPS_OF_A_ROUND) {
            step = 0;
            pace = 1;
            round = connections.ids();
        }
    }

    private int startOf(long part) {
        return (int) (round.size() * (long) Math.clamp(part, 0, STEPS_OF_A_ROUND) / STEPS_OF_A_ROUND);
    }
}
