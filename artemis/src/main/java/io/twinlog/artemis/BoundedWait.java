package io.twinlog.artemis;

import io.twinlog.broker.Denied;
import io.twinlog.client.TwinlogException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Waits for Twinlog on a thread that a broker gives no other way. Once a wait has been in vain, none begins until Twinlog answers. */
final class BoundedWait {
    static final long PATIENCE_MILLIS = 1000;

    private static final Executor AFTER_A_PAUSE = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private final Supplier<CompletableFuture<?>> probe;
    private final AtomicBoolean outOfReach = new AtomicBoolean();

    /** @param probe asks Twinlog something that changes nothing */
    BoundedWait(Supplier<CompletableFuture<?>> probe) {
        this.probe = probe;
    }

    /** @throws Denied if that is the answer */
    <T> T await(Supplier<CompletableFuture<T>> call) throws TimeoutException {
        if (outOfReach.get()) {
            throw new TimeoutException("Twinlog is out of reach");
        }
        try {
            return within(PATIENCE_MILLIS, call.get());
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof Denied denied) {
                throw denied;
            } else if (!outOfReach.getAndSet(true)) {
                probe();
            }
            throw new TimeoutException("Twinlog did not answer: " + failure.getCause());
        }
    }

    static <T> T within(long millis, CompletableFuture<T> outcome) {
        return outcome.copy().orTimeout(millis, TimeUnit.MILLISECONDS).join();
    }

    private void probe() {
        var unused = probe.get().whenComplete((answer, error) -> {
            if (error == null || TwinlogException.unwrap(error) instanceof TwinlogException.Closed) {
                outOfReach.set(false);
            } else {
                AFTER_A_PAUSE.execute(this::probe);
            }
        });
    }
}
