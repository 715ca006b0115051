package io.twinlog.client;

import io.twinlog.client.core.ClientCore;
import io.twinlog.client.core.Settings;
import io.twinlog.client.port.Driver;
import java.util.concurrent.atomic.AtomicLong;

/** What all the views of one client share. */
final class Client {
    final Driver driver;
    final ClientCore core;
    final boolean retryRefusals;
    final AtomicLong lastTransactionId = new AtomicLong();
    /** The weight of the calls that have no answer yet. */
    final AtomicLong backlogBytes = new AtomicLong();

    Client(Driver driver, Settings settings) {
        this.driver = driver;
        this.core = new ClientCore(driver, settings);
        this.retryRefusals = settings.retryRefusals();
    }
}
