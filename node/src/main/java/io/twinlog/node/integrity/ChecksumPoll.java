package io.twinlog.node.integrity;

import io.twinlog.cluster.Logs;
import io.twinlog.cluster.Seat;
import io.twinlog.ports.Lane;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Asks every seat for its checksum at one place, after two nodes have disagreed there. It takes a majority of both the seats and the witnesses to decide. */
final class ChecksumPoll {
    static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    enum Outcome {
        OPEN,
        THIS_NODE_AGREES,
        THIS_NODE_DIFFERS,
        NO_MAJORITY
    }

    final ChecksumSample own;
    private final Logs logs;
    private final long giveUpAt;

    /** The answers so far, by the address of the node that gave each. */
    private final Map<String, ChecksumMessage.Answer> answers = new HashMap<>();

    private long askAt;

    ChecksumPoll(Logs logs, ChecksumSample own, long now) {
        this.logs = logs;
        this.own = own;
        this.askAt = now;
        this.giveUpAt = now + PATIENCE_NANOS;
    }

    void hear(String address, ChecksumMessage.Answer answer) {
        if (answer.reading().isAtSamePlaceAs(own)) {
            answers.put(address, answer);
        }
    }

    Outcome poll(long now, String ownOrigin) {
        List<Seat> seats = logs.seats();
        boolean asking = now >= askAt;
        if (asking) {
            askAt = now + REPEAT_NANOS;
        }
        ChecksumVote<Long> vote = new ChecksumVote<>(seats.size());
        Optional<Long> any = Optional.empty();
        for (Seat seat : seats) {
            ChecksumMessage.Answer answer = seat.name().equals(logs.name())
                    ? new ChecksumMessage.Answer(own, ownOrigin)
                    : answers.get(seat.address());
            if (answer != null) {
                any = Optional.of(answer.reading().sum());
                vote.add(answer.reading().sum(), answer.origin());
            } else if (asking) {
                logs.send(seat.address(), Lane.CONTROL, new ChecksumMessage.Question(own).encode());
            }
        }
        boolean over = vote.isComplete() || now >= giveUpAt;
        // If no seat has disagreed by the end, only a replica did.
        return (over && !vote.isSplit() ? any : vote.winner())
                .filter(sum -> vote.seatsFor(sum) > seats.size() / 2)
                .map(sum -> sum == own.sum() ? Outcome.THIS_NODE_AGREES : Outcome.THIS_NODE_DIFFERS)
                .orElse(over ? Outcome.NO_MAJORITY : Outcome.OPEN);
    }
}
