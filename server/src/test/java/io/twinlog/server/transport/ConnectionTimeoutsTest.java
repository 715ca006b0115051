package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionTimeoutsTest {
    private static final long MS = 1_000_000;

    private final ConnectionTimeouts timeouts = new ConnectionTimeouts();
    private final long owedSince = MS;

    @Test
    void aConnectionThatAloneIsStalledIsGivenUpSooner() {
        assertThat(timeouts.receiptNanos(owedSince)).isEqualTo(900 * MS);

        timeouts.onReceipt(owedSince + MS);

        assertThat(timeouts.receiptNanos(owedSince)).isEqualTo(500 * MS);
    }

    @Test
    void theFirstConnectionAllowsForALongRoundTripAndLaterOnesOnlyNowAndThen() {
        assertThat(timeouts.connectNanos(0)).isGreaterThan(1000 * MS);
        timeouts.onGreeted(MS, MS);

        assertThat(timeouts.connectNanos(2)).isEqualTo(500 * MS);
        assertThat(timeouts.connectNanos(3)).isGreaterThan(1000 * MS);
    }

    @Test
    void everyWaitAllowsForALongRoundTripUntilAGreetingIsQuick() {

        timeouts.onGreeted(1000 * MS, 2000 * MS);

        assertThat(timeouts.connectNanos(0)).isGreaterThan(1000 * MS);
        assertThat(timeouts.receiptNanos(owedSince)).isEqualTo(1900 * MS);

        timeouts.onGreeted(MS, MS);

        assertThat(timeouts.receiptNanos(owedSince)).isEqualTo(901 * MS);
    }

    @Test
    void aSlowGreetingCountsOnlyAfterATimeout() {
        timeouts.onGreeted(0, 1000 * MS);
        assertThat(timeouts.receiptNanos(owedSince)).isEqualTo(900 * MS);

        timeouts.onTimeout();
        timeouts.onGreeted(0, 1000 * MS);

        assertThat(timeouts.receiptNanos(owedSince)).isEqualTo(1900 * MS);
    }
}
