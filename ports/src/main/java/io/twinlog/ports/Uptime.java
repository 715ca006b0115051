package io.twinlog.ports;

/**
 * A reading of the machine's steady clock, which outlives a process and which nobody can set.
 *
 * @param boot only readings with the same one can be compared
 * @param millis rounded down by less than {@link #STEP_MILLIS}
 */
public record Uptime(long boot, long millis) {
    public static final long STEP_MILLIS = 10;
}
