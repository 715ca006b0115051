package io.twinlog.raft;

/**
 * What a leader's link asks of whoever proposes.
 *
 * @param entryBytes the size at which an entry is best proposed
 * @param uncommittedBytes how much keeps the link busy. More would only queue in the log, where it can no longer be dropped.
 */
public record Flow(Delivery delivery, int entryBytes, long uncommittedBytes) {
    public static final Flow UNLIMITED = new Flow(Delivery.DIRECT, Integer.MAX_VALUE, Integer.MAX_VALUE);
}
