package io.twinlog.checker.history;

/**
 * A span that covers a time when a seat did not count as up: from the end of its process, or from when it was declared
 * lost, until it was seen ready again. A node that is only frozen or cut off is up.
 */
public record Downtime(String seat, long from, long until) {}
