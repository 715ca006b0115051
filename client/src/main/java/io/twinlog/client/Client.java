package io.twinlog.client;

import io.twinlog.client.internal.Catalog;
import io.twinlog.client.internal.ClientCore;
import io.twinlog.client.internal.OpenTransactions;
import io.twinlog.client.internal.Settings;
import io.twinlog.client.internal.Timing;
import io.twinlog.client.port.Driver;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** What all the views of one client share. */
final class Client {
    final Driver driver;
    final ClientCore core;
    // Callers' threads read these copies. The core's own fields share cache lines with what the event thread writes.
    final Timing timing;
    final Catalog catalog;
    final boolean retryRefusals;
    final AtomicLong lastTransactionId = new AtomicLong();
    final Backlog backlog = new Backlog();
    final OpenTransactions transactions;
    final Pieces pieces = new Pieces();
    final HotRows hotRows = new HotRows();
    final Concurrency concurrency = new Concurrency();
    final RowTurns rowTurns;
    final LongTurns longTurns;

    private final long startWallMicros;
    private final long startNanos;

    Client(Driver driver, Settings settings) {
        this.driver = driver;
        this.core = new ClientCore(driver, settings);
        this.timing = core.timing();
        this.catalog = core.catalog();
        this.transactions = core.transactions();
        this.rowTurns = new RowTurns(this, driver);
        this.longTurns = new LongTurns(this);
        this.retryRefusals = settings.retryRefusals();
        this.startWallMicros = driver.wallMicros();
        this.startNanos = driver.nanoTime();
    }

    /** A clock for ages that nobody can set. It starts at the wall clock, so that the ages of different clients compare. */
    long steadyMicros() {
        return startWallMicros + TimeUnit.NANOSECONDS.toMicros(driver.nanoTime() - startNanos);
    }
}
