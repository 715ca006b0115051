package io.twinlog.core.cluster;

/** The answer to an operator's order, with one line that says what happened or what stands in the way. */
public record OrderResult(boolean done, String message) {}
