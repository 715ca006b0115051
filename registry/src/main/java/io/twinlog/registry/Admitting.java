package io.twinlog.registry;

import io.twinlog.client.Arguments;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One admission, from the call to its answer. It is tried again if it meets the end of a term, or an owner that its broker has
 * not seen. Each try is a new connection, so that a notice about one cannot close the next.
 */
final class Admitting {
    private static final long LEAST_TRY_NANOS = Duration.ofMillis(50).toNanos();

    /** The pauses between them add up to between one and two seconds. */
    private static final int TRIES_WHILE_IN_USE = 15;

    private final Registry registry;
    private final String clientId;
    private final byte[] arguments;
    private final Listener listener;
    private final boolean yields;
    private final @Nullable Claimant claimant;
    private final Programs.Admit admit;
    private final Arrival arrival;
    private final long askedAt;
    private final long answerNanos;
    private final CompletableFuture<Admission> outcome;
    private int tries;
    private int triesInUse;
    private boolean leavesCleanUp;
    /** It may displace only the connections that began before this. */
    private Version seen;
    /** The version of its first look at the owner. */
    private Version beganBy = Version.ZERO;
    /** Set if a try may have displaced someone before a reset, so that "not applied" would be untrue. */
    private @Nullable TwinlogException erased;

    /**
     * @param answerNanos how long after this a try may be answered. None begins after the client's timeout
     * @param yields whether it wants the ID only if that is free
     */
    Admitting(
            Arrival arrival,
            long answerNanos,
            boolean yields,
            String clientId,
            Arguments arguments,
            Listener listener) {
        this.registry = arrival.registry;
        this.arrival = arrival;
        this.answerNanos = answerNanos;
        this.yields = yields;
        this.claimant = arrival.claimant;
        this.admit = yields ? registry.programs.admitIfFree : registry.programs.admit;
        this.clientId = clientId;
        this.arguments = arguments.encode();
        this.listener = listener;
        this.seen = arrival.seen;
        this.askedAt = registry.threads.now();
        this.outcome = registry.threads.newFuture();
    }

    CompletableFuture<Admission> start() {
        send();
        return outcome;
    }

    private void send() {
        if (outcome.isDone()) {
            // It was cancelled in the pause before this try.
            return;
        }
        Registration registration = new Registration(registry, clientId, yields, claimant, listener, arguments);
        registration.turn = arrival.turn;
        registration.cameAt = arrival.time;
        registration.isMarked = !leavesCleanUp && registry.watchesReplacedRows();
        TwinlogException end = registry.enrol(registration);
        if (end != null) {
            outcome.completeExceptionally(end);
            return;
        }
        if (leavesCleanUp) {
            registration.leaveCleanUp();
        }
        Term during = registration.term();
        Arguments all = registration
                .arguments(during, positionIn(during, seen), positionIn(during, beganBy))
                .addEncoded(arguments);
        Twinlog db = tries++ == 0 && answerNanos == registry.timeoutNanos
                ? during.db
                : forTheTimeLeft(during.db, answerNanos);
        db.run(admit.program(), all, (result, error) -> {
            if (result != null && !result.version().hasFencingToken()) {
                // With no rank it could take the ID back from a later admission.
                registration.onNotAdmitted(true);
                fail(TwinlogException.of(
                        ErrorCode.UNKNOWN_OUTCOME,
                        "a reset has erased this admission's place among those of its client ID"));
            } else if (result != null) {
                succeed(registration, result);
            } else if (error != null) {
                registration.onNotAdmitted(error instanceof TwinlogException.UnknownOutcome);
                retryOrFail(error);
            }
        });
    }

    /** Null is less than any position. */
    private static Value positionIn(Term term, Version version) {
        return version.epoch() == term.lease.epoch() ? Value.of(version.position()) : Value.NULL;
    }

    private void succeed(Registration registration, Result result) {
        Version version = result.version();
        registry.seen.add(version, registry.threads.now());
        registration.onAdmitted(version);
        if (!outcome.complete(new Admission(registration, result, admit.claim()))) {
            // The caller has cancelled the future, or let it time out.
            registration.release();
        }
        registration.onHandedOver();
    }

    private void retryOrFail(TwinlogException error) {
        erased = error instanceof TwinlogException.Erased ? error : erased;
        if (Trouble.isAbort(error, Programs.UNSEEN)) {
            lookAndRetry();
        } else if (Trouble.isAbort(error, Programs.IN_USE) && ++triesInUse < TRIES_WHILE_IN_USE && isWanted()) {
            // The owner may be this device, whose release is on its way.
            registry.retryLater(triesInUse - 1, this::send);
        } else if (error.code() == ErrorCode.TOO_LARGE && !leavesCleanUp) {
            leavesCleanUp = true;
            retryIfWanted("the connection that has the client ID has too many rows to be displaced in time");
        } else if (Trouble.endsTerm(error)) {
            retryIfWanted("this broker's lease has ended, and it has no new one yet");
        } else if (registry.programs.lacksOwnTable(error)) {
            retryIfWanted(error.detail());
        } else {
            fail(error);
        }
    }

    private void retryIfWanted(String otherwise) {
        if (isWanted()) {
            registry.retryLater(tries - 1, this::send);
        } else {
            refuse(otherwise);
        }
    }

    private void lookAndRetry() {
        forTheTimeLeft(registry.db, registry.timeoutNanos)
                .run(registry.programs.look, Arguments.of(clientId), (result, error) -> {
                    if (result != null) {
                        registry.seen.add(result.version(), registry.threads.now());
                    }
                    if (error != null) {
                        fail(error);
                    } else if (result == null || !isWanted() || !(arrival.isPrompt() || ownerCameFirst(result))) {
                        refuse(
                                "this admission was delayed, and another connection may have taken the client ID meanwhile");
                    } else {
                        seen = result.version();
                        beganBy = beganBy.epoch() == seen.epoch() ? beganBy : seen;
                        send();
                    }
                });
    }

    private boolean ownerCameFirst(Result look) {
        return look.row(registry.programs.lookedAt)
                .filter(row -> !row.isNull("connection"))
                .map(row -> registry.connections.find(row.getString("connection")))
                .filter(arrival::isAfter)
                .isPresent();
    }

    private void refuse(String reason) {
        fail(TwinlogException.of(ErrorCode.UNAVAILABLE, reason));
    }

    private void fail(TwinlogException error) {
        outcome.completeExceptionally(erased != null && error.retryable() ? erased : error);
    }

    private boolean isWanted() {
        return !outcome.isDone() && registry.timeoutNanos - waited() > LEAST_TRY_NANOS;
    }

    private Twinlog forTheTimeLeft(Twinlog db, long ofNanos) {
        return db.withTimeout(Duration.ofNanos(Math.max(ofNanos - waited(), LEAST_TRY_NANOS)));
    }

    private long waited() {
        return registry.threads.now() - askedAt;
    }
}
