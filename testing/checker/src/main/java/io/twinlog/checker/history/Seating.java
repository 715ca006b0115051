package io.twinlog.checker.history;

import java.util.List;

/** A span in which losing the majority of these seats causes a reset. While seats change, two spans overlap. */
public record Seating(List<String> seats, long from, long until) {}
