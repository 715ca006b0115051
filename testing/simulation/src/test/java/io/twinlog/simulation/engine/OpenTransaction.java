package io.twinlog.simulation.engine;

import io.twinlog.client.Committed;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An interactive transaction whose function is the scenario itself, one call at a time. */
final class OpenTransaction {
    private final List<Transaction> attempts = new ArrayList<>();
    private final CompletableFuture<Committed<Boolean>> outcome;
    private CompletableFuture<Boolean> function = new CompletableFuture<>();

    /** It holds locks from the start. */
    OpenTransaction(Twinlog db) {
        this(db, true);
    }

    OpenTransaction(Twinlog db, boolean locks) {
        outcome = db.transactAsync(tx -> {
            if (locks) {
                tx.takeLocks();
            }
            attempts.add(tx);
            function = new CompletableFuture<>();
            return function;
        });
    }

    /** The latest attempt. */
    Transaction tx() {
        return attempts.getLast();
    }

    int attempts() {
        return attempts.size();
    }

    /** Returns from the function. If this attempt has lost its locks, the outcome waits for the next one. */
    CompletableFuture<Committed<Boolean>> commit() {
        function.complete(true);
        return outcome;
    }

    CompletableFuture<Committed<Boolean>> abort(RuntimeException reason) {
        function.completeExceptionally(reason);
        return outcome;
    }
}
