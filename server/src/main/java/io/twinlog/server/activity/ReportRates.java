package io.twinlog.server.activity;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Bounds the reports for credentials that are no administrators. One takes some milliseconds of a core, which nobody is charged for. */
final class ReportRates {
    static final int OF_A_CREDENTIAL = 4;
    static final int OF_ALL = 20;

    /** So much of a rate may be used ahead. */
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** No credential has this name. */
    private static final String ALL = "";

    private final Map<String, Long> paidUntilNanos = new HashMap<>();

    boolean take(String credential, long nowNanos) {
        paidUntilNanos.values().removeIf(until -> until - nowNanos <= 0);
        long own = paidUntilNanos.getOrDefault(credential, nowNanos);
        long all = paidUntilNanos.getOrDefault(ALL, nowNanos);
        if (Math.max(own - nowNanos, all - nowNanos) >= BURST_NANOS) {
            return false;
        }
        paidUntilNanos.put(credential, own + TimeUnit.SECONDS.toNanos(1) / OF_A_CREDENTIAL);
        paidUntilNanos.put(ALL, all + TimeUnit.SECONDS.toNanos(1) / OF_ALL);
        return true;
    }
}
