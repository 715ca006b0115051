package io.twinlog.broker;

import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;

/**
 * Where one CONNECT stands, and what each event leads to. It is the only place that orders the steps of an admission, for every kind of
 * broker. It has no clock, thread or socket: a {@link Handshake} brings it the events, and carries out its effects.
 *
 * <p>No step is begun twice, and each sequence ends in exactly one {@link Accept} or {@link Refuse}.
 */
record ConnectSequence(Step step, Presence presence) {
    /** In their order. The methods of {@link Connector} say what a broker does in each. */
    enum Step {
        NEW,
        CHECK_USER,
        VET,
        CATCH_UP,
        AWAIT_LOCAL_OWNER,
        /** The first that changes anything for another connection. */
        TAKE_ID,
        SETTLE_SESSION,
        RECORD_SESSION,
        AWAIT_ROOM,
        /** In place of {@link #TAKE_ID} for a client that has left, since its next connection may have the ID by now. */
        DELIVER,
        /** In place of a refusal, which a rightful client that has left would never hear of. */
        DELIVER_APART,
        OVER
    }

    enum Presence {
        HERE,
        /** It has sent a DISCONNECT, and so may never read its answer. */
        LEAVING,
        /** Its socket has closed, and packets of it are held. */
        GONE
    }

    sealed interface Event {}

    record Done(Step step) implements Event {}

    record Failed(Step step, Throwable cause) implements Event {}

    record Left(Presence presence) implements Event {}

    /** Nothing is to be done for the client any more. */
    record Abandoned() implements Event {}

    record Lost(Why why) implements Event {}

    sealed interface Effect {}

    record Begin(Step step) implements Effect {}

    record Accept() implements Effect {}

    record Refuse(Throwable cause) implements Effect {}

    /** Tells the operator of a failure that no rule explains. */
    record Warn(Throwable cause) implements Effect {}

    record Transition(ConnectSequence next, List<Effect> effects) {}

    static final ConnectSequence START = new ConnectSequence(Step.NEW, Presence.HERE);

    /** By presence and step. Each admission takes eight of them. */
    private static final Transition[][] BEGINNINGS = Stream.of(Presence.values())
            .map(presence -> Stream.of(Step.values())
                    .map(next -> new Transition(new ConnectSequence(next, presence), List.of(new Begin(next))))
                    .toArray(Transition[]::new))
            .toArray(Transition[][]::new);

    Transition step(Event event) {
        if (step == Step.OVER) {
            return stay();
        } else if (event instanceof Done done) {
            return done.step == step ? advance() : stay();
        } else if (event instanceof Failed failed) {
            return failed.step == step ? fail(failed.cause) : stay();
        } else if (event instanceof Left left) {
            return presence == Presence.GONE
                    ? stay()
                    : new Transition(new ConnectSequence(step, left.presence), List.of());
        } else if (event instanceof Lost lost) {
            return lose(lost.why);
        }
        return end(new Refuse(new CancellationException("the connection was given up")));
    }

    private Transition advance() {
        boolean isGone = presence == Presence.GONE;
        return switch (step) {
            case NEW -> begin(Step.CHECK_USER);
            case CHECK_USER -> begin(Step.VET);
            case VET -> begin(Step.CATCH_UP);
            case CATCH_UP -> begin(isGone ? Step.DELIVER : Step.AWAIT_LOCAL_OWNER);
            case AWAIT_LOCAL_OWNER -> begin(isGone ? Step.DELIVER : Step.TAKE_ID);
            case TAKE_ID -> begin(Step.SETTLE_SESSION);
            case SETTLE_SESSION -> begin(Step.RECORD_SESSION);
            case RECORD_SESSION -> begin(Step.AWAIT_ROOM);
            case AWAIT_ROOM, DELIVER, DELIVER_APART -> end(new Accept());
            case OVER -> stay();
        };
    }

    private Transition fail(Throwable cause) {
        Transition refusal = turnAway(cause);
        return cause instanceof Denied || cause instanceof CancellationException
                ? refusal
                : new Transition(refusal.next, List.of(new Warn(cause), refusal.effects.get(0)));
    }

    /** The client is told to try again even if its user was revoked, since that may have lost only a role. */
    private Transition lose(Why why) {
        if (why == Why.USER) {
            return end(new Refuse(unavailable("the user changed during the admission")));
        }
        boolean needsItsId = step != Step.DELIVER && step != Step.DELIVER_APART;
        return needsItsId ? turnAway(unavailable("the client ID was lost during the admission")) : stay();
    }

    private Transition turnAway(Throwable cause) {
        boolean isRightful = step.compareTo(Step.VET) > 0;
        return isRightful && presence != Presence.HERE && step != Step.DELIVER_APART
                ? begin(Step.DELIVER_APART)
                : end(new Refuse(cause));
    }

    private static Throwable unavailable(String why) {
        return TwinlogException.of(ErrorCode.UNAVAILABLE, why);
    }

    private Transition begin(Step next) {
        return BEGINNINGS[presence.ordinal()][next.ordinal()];
    }

    private Transition end(Effect outcome) {
        return new Transition(new ConnectSequence(Step.OVER, presence), List.of(outcome));
    }

    private Transition stay() {
        return new Transition(this, List.of());
    }
}
