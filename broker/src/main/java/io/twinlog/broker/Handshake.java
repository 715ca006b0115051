package io.twinlog.broker;

import io.twinlog.broker.ConnectSequence.Abandoned;
import io.twinlog.broker.ConnectSequence.Begin;
import io.twinlog.broker.ConnectSequence.Done;
import io.twinlog.broker.ConnectSequence.Effect;
import io.twinlog.broker.ConnectSequence.Event;
import io.twinlog.broker.ConnectSequence.Failed;
import io.twinlog.broker.ConnectSequence.Left;
import io.twinlog.broker.ConnectSequence.Lost;
import io.twinlog.broker.ConnectSequence.Presence;
import io.twinlog.broker.ConnectSequence.Refuse;
import io.twinlog.broker.ConnectSequence.Step;
import io.twinlog.broker.ConnectSequence.Transition;
import io.twinlog.broker.ConnectSequence.Warn;
import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.client.TwinlogException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Takes one connection from its CONNECT to its answer, with a {@link Connector} for the broker's part. Call it only on its thread. */
public final class Handshake {
    private final Connection connection;
    private final Connector connector;
    private final Executor thread;
    private volatile ConnectSequence sequence = ConnectSequence.START;

    /** @param connection a new one, from {@link Broker#connect} */
    public Handshake(Connection connection, Connector connector, Executor thread) {
        this.connection = connection;
        this.connector = connector;
        this.thread = thread;
    }

    public void start() {
        connection.setHandshake(this);
        handle(new Done(Step.NEW));
    }

    /** The client has sent a DISCONNECT. */
    public void onLeaving() {
        handle(new Left(Presence.LEAVING));
    }

    /** The client's socket has closed, and the broker holds packets of it. If it holds none, {@link #abandon} the handshake. */
    public void onGone() {
        handle(new Left(Presence.GONE));
    }

    /** Begins no more steps. Releasing the connection does this too. */
    public void abandon() {
        handle(new Abandoned());
    }

    /** The broker itself has found that the connection must close. It need not pass on what its listener hears. */
    public void onLost(Why why) {
        handle(new Lost(why));
    }

    /** For a step of several parts. Runs the next one on the handshake's thread, unless the step has been given up by then. */
    public <T> CompletableFuture<?> then(CompletableFuture<T> part, Function<T, CompletableFuture<?>> next) {
        Step during = sequence.step();
        Function<T, CompletableFuture<?>> ifWanted = value ->
                sequence.step() == during && during != Step.OVER ? next.apply(value) : new CompletableFuture<>();
        return part.isDone()
                ? part.thenCompose(value -> ifWanted.apply(value))
                : part.thenComposeAsync(value -> ifWanted.apply(value), thread);
    }

    /** From any thread. */
    void post(Event event) {
        thread.execute(() -> handle(event));
    }

    private void handle(Event event) {
        Transition transition;
        // The thread of Broker.admit is whichever has the news.
        synchronized (this) {
            transition = sequence.step(event);
            sequence = transition.next();
        }
        List<Effect> effects = transition.effects();
        for (int i = 0; i < effects.size(); i++) {
            carryOut(effects.get(i));
        }
    }

    private void carryOut(Effect effect) {
        if (effect instanceof Begin begin) {
            follow(begin.step());
        } else if (effect instanceof Warn warning) {
            connection.broker().noteUnavailable(warning.cause());
        } else {
            if (effect instanceof Refuse refusal) {
                connection.noteFailure(refusal.cause());
            } else {
                connection.noteAccepted();
            }
            connection.setHandshake(null);
            Callbacks.run(
                    effect instanceof Refuse refusal ? () -> connector.refuse(refusal.cause()) : connector::accept);
        }
    }

    private void follow(Step step) {
        CompletableFuture<?> outcome;
        try {
            outcome = begin(step);
        } catch (RuntimeException | LinkageError | OutOfMemoryError error) {
            outcome = CompletableFuture.failedFuture(error);
        }
        if (outcome.isDone() && !outcome.isCompletedExceptionally()) {
            handle(new Done(step));
        } else {
            Callbacks.when(
                    outcome,
                    (value, error) ->
                            post(error == null ? new Done(step) : new Failed(step, TwinlogException.unwrap(error))));
        }
    }

    private CompletableFuture<?> begin(Step step) {
        return switch (step) {
            case CHECK_USER -> connection.checked();
            case VET -> connector.vet(connection);
            case CATCH_UP -> connector.catchUp(connection);
            case AWAIT_LOCAL_OWNER -> connector.awaitLocalOwner(connection);
            case TAKE_ID -> connection.takeId();
            case SETTLE_SESSION -> connector.settleSession(connection);
            case RECORD_SESSION -> connector.recordSession(connection);
            case AWAIT_ROOM -> connector.awaitRoom();
            case DELIVER -> connector.prepareDelivery(false);
            case DELIVER_APART -> connector.prepareDelivery(true);
            case NEW, OVER -> throw new IllegalArgumentException(step + " has no work");
        };
    }
}
