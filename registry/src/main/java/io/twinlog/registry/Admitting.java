package io.twinlog.registry;

import io.twinlog.client.Arguments;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One admission, from the call to its answer. If it meets the end of a term it is tried again in the next, as a new connection,
 * so that a notice about the first try cannot close the second.
 */
final class Admitting {
    private static final long LEAST_TRY_NANOS = Duration.ofMillis(50).toNanos();

    private final Registry registry;
    private final String clientId;
    private final Arguments arguments;
    private final Listener listener;
    private final long deadline;
    private final CompletableFuture<Admission> outcome;
    private int retries;
    /** Set if a try may have displaced someone before a reset, so that "not applied" would be untrue. */
    private @Nullable TwinlogException erased;

    Admitting(Registry registry, String clientId, Arguments arguments, Listener listener) {
        this.registry = registry;
        this.clientId = clientId;
        this.arguments = arguments.copy();
        this.listener = listener;
        this.deadline = registry.threads.now() + registry.timeoutNanos;
        this.outcome = registry.threads.newFuture();
    }

    CompletableFuture<Admission> start() {
        send();
        return outcome;
    }

    private void send() {
        Registration registration = registry.newRegistration(clientId, listener, arguments);
        Term during = registration.term();
        Arguments all = registration.arguments(during, Value.NULL).addAll(arguments);
        TwinlogException end = registry.enrol(registration);
        if (end != null) {
            outcome.completeExceptionally(end);
            return;
        }
        long timeout = retries == 0 ? registry.timeoutNanos : Math.max(timeLeft(), LEAST_TRY_NANOS);
        Twinlog db = retries == 0 ? during.db : during.db.withTimeout(Duration.ofNanos(timeout));
        db.run(registry.programs.admit, all, (result, error) -> {
            if (result != null) {
                succeed(registration, result);
            } else if (error instanceof TwinlogException.UnknownOutcome) {
                registration.onNotAdmitted(true);
                failOnceHarmless(registration, timeout, error);
            } else if (error != null) {
                registration.onNotAdmitted(false);
                retryOrFail(error);
            }
        });
        registration.askedBy = registry.threads.now();
    }

    /**
     * A client that closes gives its calls up early, and they can still run until their deadlines. A device that was refused
     * before then could connect elsewhere and be displaced by this try.
     */
    private void failOnceHarmless(Registration registration, long timeout, TwinlogException error) {
        long left = timeout - Math.max(0, registry.threads.now() - registration.askedBy);
        if (registry.db.isClosed() && left > 0) {
            registry.threads.after(left, () -> outcome.completeExceptionally(error));
        } else {
            outcome.completeExceptionally(error);
        }
    }

    private void succeed(Registration registration, Result result) {
        registration.onAdmitted(result.version());
        if (!outcome.complete(new Admission(registration, result, registry.programs.admitted))) {
            // The caller has cancelled the future, or let it time out.
            registration.release();
        }
        registration.onHandedOver();
    }

    private void retryOrFail(TwinlogException error) {
        erased = error instanceof TwinlogException.Erased ? error : erased;
        if (!Trouble.endsTerm(error)) {
            outcome.completeExceptionally(erased != null && error.retryable() ? erased : error);
        } else if (timeLeft() > LEAST_TRY_NANOS && !outcome.isDone()) {
            registry.retryLater(retries++, this::send);
        } else {
            outcome.completeExceptionally(
                    erased != null
                            ? erased
                            : TwinlogException.of(
                                    ErrorCode.UNAVAILABLE, "this broker's lease has ended, and it has no new one yet"));
        }
    }

    private long timeLeft() {
        return deadline - registry.threads.now();
    }
}
