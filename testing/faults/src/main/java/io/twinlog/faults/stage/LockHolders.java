package io.twinlog.faults.stage;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.client.Columns;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Terms;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Interactive transactions that lock rows in memory, on disk and in both, and try to commit across a failover. The
 * early ones try while the old lock manager may still think itself in charge. The late ones try once another client
 * has written their rows under the new one.
 */
public final class LockHolders implements AutoCloseable {
    private static final String HOLDER = "holder;";
    private static final String OVERTAKER = "overtaker;";

    private final Twinlog holdersClient;
    private final Twinlog otherClient;
    private final CompletableFuture<Boolean> early = new CompletableFuture<>();
    private final CompletableFuture<Boolean> late = new CompletableFuture<>();
    private final List<Holder> holders = new ArrayList<>();

    /** Returns once every lock is held. Takes over the first client. */
    LockHolders(Twinlog holdersClient, Twinlog otherClient, Probe probe) {
        this.holdersClient = holdersClient;
        this.otherClient = otherClient;
        for (List<String> tables : List.of(List.of(Probe.MEMORY), List.of(Probe.DISK), Probe.BOTH)) {
            holders.add(new Holder(tables, probe.newKey(), true));
            holders.add(new Holder(tables, probe.newKey(), false));
        }
        holders.forEach(holder -> Thread.ofVirtual().start(holder::run));
        holders.forEach(holder -> holder.locked.join());
    }

    /** Lets the early holders go, writes every locked row through the next lock manager, and lets the rest go. */
    public void overtake() {
        early.complete(true);
        Steps steps = new Steps();
        for (Holder holder : holders) {
            for (String table : holder.tables) {
                RowStep old = steps.getForUpdate(table, holder.key);
                steps.put(table, holder.key.and("text", Terms.concat(old.column("text"), Terms.value(OVERTAKER))));
            }
        }
        otherClient.run(steps);
        late.complete(true);
    }

    /** An early holder may have got its commit out in time, but then the overtaker must have seen it. */
    public String expectNoStaleCommit() {
        for (Holder holder : holders) {
            boolean committed = holder.committed.join();
            expect(holder.isEarly || !committed, "a holder of old locks on " + holder.tables + " committed");
            String expected = (committed ? HOLDER : "") + OVERTAKER;
            for (String table : holder.tables) {
                String found = otherClient
                        .get(table, holder.key)
                        .map(row -> row.getString("text"))
                        .orElse("nothing");
                expect(found.equals(expected), table + " holds " + found + " and should hold " + expected);
            }
        }
        long refused =
                holders.stream().filter(holder -> !holder.committed.join()).count();
        return refused + " of " + holders.size() + " lock holders refused";
    }

    @Override
    public void close() {
        early.complete(true);
        late.complete(true);
        holdersClient.close();
    }

    private final class Holder {
        final List<String> tables;
        final Columns key;
        final boolean isEarly;
        final CompletableFuture<Boolean> locked = new CompletableFuture<>();
        final CompletableFuture<Boolean> committed = new CompletableFuture<>();

        Holder(List<String> tables, Columns key, boolean isEarly) {
            this.tables = tables;
            this.key = key;
            this.isEarly = isEarly;
        }

        void run() {
            try {
                committed.complete(holdersClient.transact(this::attempt).value());
            } catch (TwinlogException e) {
                locked.completeExceptionally(e);
                if (e.retryable() && e.outcome() == Outcome.NOT_APPLIED) {
                    committed.complete(false);
                } else {
                    committed.completeExceptionally(e);
                }
            }
        }

        /** Only the attempt that held the old locks writes. */
        private boolean attempt(Transaction tx) {
            tx.takeLocks();
            if (locked.isDone()) {
                return false;
            }
            tables.forEach(table -> tx.getForUpdate(table, key));
            locked.complete(true);
            (isEarly ? early : late).join();
            tables.forEach(table -> tx.put(table, key.and("text", HOLDER)));
            return true;
        }
    }
}
