package io.twinlog.cli;

import java.time.Duration;
import java.util.Locale;

/** Rates, sizes and times, rounded for a terminal. */
final class Amounts {
    private static final String[] UNITS = {"B", "KiB", "MiB", "GiB", "TiB"};

    private Amounts() {}

    static String number(double value) {
        return String.format(Locale.ROOT, value == 0 || value >= 10 ? "%,.0f" : "%.1f", value);
    }

    static String count(long value) {
        return String.format(Locale.ROOT, "%,d", value);
    }

    static String percent(double part, double whole) {
        return String.format(Locale.ROOT, "%.0f%%", whole == 0 ? 0 : 100 * part / whole);
    }

    static String bytes(long bytes) {
        int unit = Math.min(UNITS.length - 1, (Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes | 1)) / 10);
        return (unit == 0 ? Long.toString(bytes) : number((double) bytes / (1L << (10 * unit)))) + " " + UNITS[unit];
    }

    static String age(long millis) {
        Duration age = Duration.ofMillis(millis);
        return age.toSeconds() < 2
                ? millis + " ms"
                : age.toMinutes() < 2
                        ? age.toSeconds() + " s"
                        : age.toHours() < 2 ? age.toMinutes() + " min" : age.toHours() + " h";
    }
}
