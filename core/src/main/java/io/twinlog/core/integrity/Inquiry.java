package io.twinlog.core.integrity;

import io.twinlog.core.cluster.Logs;
import io.twinlog.core.cluster.Seat;
import io.twinlog.core.port.Lane;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Asks every seat for its checksum at one place, after two nodes have disagreed there. A majority of the seats decides. */
final class Inquiry {
    static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    enum Outcome {
        OPEN,
        THIS_NODE_AGREES,
        THIS_NODE_DIFFERS,
        NO_MAJORITY
    }

    final Reading own;
    private final Logs logs;
    private final long giveUpAt;

    /** The answers so far, by the address of the node that gave each. */
    private final Map<String, Long> answers = new HashMap<>();

    private long askAt;

    Inquiry(Logs logs, Reading own, long now) {
        this.logs = logs;
        this.own = own;
        this.askAt = now;
        this.giveUpAt = now + PATIENCE_NANOS;
    }

    void hear(String address, Reading theirs) {
        if (theirs.isAtSamePlaceAs(own)) {
            answers.put(address, theirs.sum());
        }
    }

    Outcome poll(long now) {
        List<Seat> seats = logs.seats();
        boolean asking = now >= askAt;
        if (asking) {
            askAt = now + REPEAT_NANOS;
        }
        Map<Long, Integer> votes = new HashMap<>();
        for (Seat seat : seats) {
            Long sum = seat.name().equals(logs.name()) ? Long.valueOf(own.sum()) : answers.get(seat.address());
            if (sum != null) {
                votes.merge(sum, 1, Integer::sum);
            } else if (asking) {
                logs.send(seat.address(), Lane.CONTROL, new Note.Question(own).encode());
            }
        }
        return votes.entrySet().stream()
                .filter(vote -> vote.getValue() > seats.size() / 2)
                .findFirst()
                .map(majority -> majority.getKey() == own.sum() ? Outcome.THIS_NODE_AGREES : Outcome.THIS_NODE_DIFFERS)
                .orElse(now < giveUpAt ? Outcome.OPEN : Outcome.NO_MAJORITY);
    }
}
