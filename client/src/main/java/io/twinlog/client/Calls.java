package io.twinlog.client;

import io.twinlog.client.internal.Call;
import io.twinlog.client.internal.ClientCore;
import io.twinlog.client.internal.ColumnNames;
import io.twinlog.client.internal.ResultRoom;
import io.twinlog.client.internal.Statement;
import io.twinlog.client.internal.Timing;
import io.twinlog.client.port.Driver;
import io.twinlog.client.port.Warmable;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.wire.RequestEncoder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries calls from any thread to the core, on one set of terms. */
record Calls(
        Client client,
        long timeoutNanos,
        long epoch,
        @Nullable String node,
        BooleanSupplier wanted,
        @Nullable ResultRoom room) {
    private static final int CALL_OVERHEAD_BYTES = 256;

    static Duration checkTimeout(Duration timeout) {
        if (timeout.isNegative()
                || timeout.isZero()
                || timeout.compareTo(Duration.ofMillis(Limits.CALL_TIMEOUT_MS)) > 0) {
            throw new IllegalArgumentException(
                    "a timeout must be above zero and at most " + Limits.CALL_TIMEOUT_MS + " ms, not " + timeout);
        }
        return timeout;
    }

    Calls withTimeout(Duration timeout) {
        return new Calls(client, checkTimeout(timeout).toNanos(), epoch, node, wanted, room);
    }

    Calls inEpoch(long tiedTo) {
        return new Calls(client, timeoutNanos, tiedTo, node, wanted, room);
    }

    Calls onNode(String address) {
        return new Calls(client, timeoutNanos, epoch, address, wanted, room);
    }

    Calls onAnyNode() {
        return node == null ? this : new Calls(client, timeoutNanos, epoch, null, wanted, room);
    }

    Calls onlyWhile(BooleanSupplier condition) {
        return new Calls(client, timeoutNanos, epoch, node, () -> wanted.getAsBoolean() && holds(condition), room);
    }

    Calls within(ResultRoom results) {
        return new Calls(client, timeoutNanos, epoch, node, wanted, results);
    }

    /** For a call that must be made even if its caller has gone. */
    Calls regardless() {
        return new Calls(client, timeoutNanos, epoch, node, Call.Terms.ALWAYS, room);
    }

    private boolean holds(BooleanSupplier condition) {
        try {
            return condition.getAsBoolean();
        } catch (Throwable mistake) {
            report(mistake);
            return false;
        }
    }

    Driver driver() {
        return client.driver;
    }

    ClientCore core() {
        return client.core;
    }

    Timing timing() {
        return client.timing;
    }

    /** The terms of a call that starts now. */
    Call.Terms terms() {
        return new Call.Terms(timing().now() + timeoutNanos, timeoutNanos, epoch, node, wanted);
    }

    void submit(
            Command command, @Nullable Statement statement, boolean hasEffect, Call.Terms terms, Callback callback) {
        new Submission(command, statement, hasEffect, terms, callback).start();
    }

    /** Makes a read that a commit will check. */
    void readForCheck(Command command, Statement statement, Call.Terms terms, Callback callback) {
        Submission read = new Submission(command, statement, false, terms, callback);
        read.preferFollower();
        read.start();
    }

    CompletableFuture<Result> call(
            Command command, @Nullable Statement statement, boolean hasEffect, Call.Terms terms) {
        CompletableFuture<Result> future = promise();
        submit(command, statement, hasEffect, terms, (result, error) -> {
            if (error == null) {
                future.complete(result);
            } else {
                future.completeExceptionally(error);
            }
        });
        return future;
    }

    /** Tells the callback, on the event thread, how work of several calls has ended. */
    void passOn(CompletableFuture<Result> work, Callback callback) {
        var unused = work.whenComplete((result, error) -> driver().execute(() -> {
            try {
                callback.onAnswer(result, error == null ? null : (TwinlogException) TwinlogException.unwrap(error));
            } catch (Throwable mistake) {
                report(mistake);
            }
        }));
    }

    /** Sends a command that carries no program. */
    CompletableFuture<Result> call(Command command) {
        try {
            check(command);
        } catch (TwinlogException e) {
            return CompletableFuture.failedFuture(e);
        }
        boolean hasEffect = !(command instanceof Command.ReadSchema
                || command instanceof Command.ReadChanges
                || command instanceof Command.ReadPastTables
                || command instanceof Command.RenewLease
                || (command instanceof Command.Site site && !site.writes()));
        return call(command, null, hasEffect, terms());
    }

    static void check(Command command) {
        TwinlogException.translating(() -> {
            RequestEncoder.check(command);
            return command;
        });
    }

    <T> CompletableFuture<T> promise() {
        return new Promise<>(driver());
    }

    /** Starts the work only if this thread may wait for it, so that a refusal leaves nothing running. */
    <T> T await(Supplier<CompletableFuture<T>> work) {
        Promise.requireMayBlock(driver());
        return Promise.await(work.get());
    }

    /** Completes on the event thread. */
    CompletableFuture<Boolean> after(long delayNanos) {
        CompletableFuture<Boolean> due = promise();
        driver().execute(() -> driver().schedule(delayNanos, () -> due.complete(true)));
        return due;
    }

    /** An application's mistake in a callback must not break the client for its other calls. */
    void report(Throwable error) {
        report(driver(), error);
    }

    static void report(Driver driver, Throwable error) {
        try {
            driver.report(error);
        } catch (Throwable ofTheHandler) {
            // The JVM ignores these too.
        }
    }

    private final class Submission extends Call implements Runnable, Warmable {
        private final Callback callback;
        private final boolean fitsButForItsRecord;
        private boolean answered;

        Submission(
                Command command,
                @Nullable Statement statement,
                boolean hasEffect,
                Call.Terms terms,
                Callback callback) {
            super(command, statement, hasEffect, terms);
            this.callback = callback;
            this.room = room();
            this.fitsButForItsRecord = bytes() > Limits.REQUEST_BYTES
                    && bytes() <= Limits.REQUEST_BYTES + KeyedRequests.SPARE_REQUEST_BYTES
                    && statement != null
                    && KeyedRequests.firstStepOfRecord(statement.program()) >= 0;
        }

        @Override
        public int warm() {
            return warmForSending();
        }

        @Override
        protected int warmForAnswer() {
            return super.warmForAnswer() + (callback.getClass() == Callback.class ? 1 : 0);
        }

        private long weight() {
            return (long) bytes() + CALL_OVERHEAD_BYTES;
        }

        void start() {
            boolean fits = client.backlog.add(weight());
            if (bytes() > Limits.REQUEST_BYTES && !fitsButForItsRecord) {
                refuse(ErrorCode.TOO_LARGE, bytes() + " bytes in a request; the limit is " + Limits.REQUEST_BYTES);
            } else if (!fits && !isRenewal()) {
                driver().executeSoon(core()::onOverflow);
                refuse(
                        ErrorCode.OVERLOADED,
                        "this client's unanswered calls hold " + Backlog.MOST_BYTES + " bytes, the limit");
            } else {
                driver().executeSoon(this);
            }
        }

        private void refuse(ErrorCode code, String message) {
            driver().execute(() -> failed(new Reply.Failed(0, 0, code, message)));
        }

        @Override
        public void run() {
            core().submit(this);
        }

        @Override
        protected void done(Reply.Done done, ColumnNames names) {
            Result result = new Result(done, names, statement());
            if (names.isLate() && statement() != null) {
                LateNames.settle(Calls.this, deadline(), result, named -> answer(named, null));
            } else {
                answer(result, null);
            }
        }

        @Override
        protected void failed(Reply.Failed failed) {
            boolean refusal = failed.code().retryable() && failed.code() != ErrorCode.ERASED;
            answer(null, TwinlogException.of(refusal && core().isClosed() ? ClientCore.CLOSURE : failed));
        }

        private void answer(@Nullable Result result, @Nullable TwinlogException error) {
            if (answered) {
                return;
            }
            answered = true;
            client.backlog.remove(weight());
            try {
                callback.onAnswer(result, error);
            } catch (Throwable e) {
                report(e);
            }
        }
    }
}
