package io.twinlog.node.activity;

import io.twinlog.transactions.execute.RunOutline;
import io.twinlog.transactions.locks.Origin;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * @param nanos from its arrival at this node to its answer
 * @param spentNanos by what it waited for. They add up to the whole
 * @param blocker whose lock it last waited for, if any
 * @param outcome {@code ok}, {@code abandoned}, or an error's code
 */
public record SlowCall(
        long endedMillis,
        long nanos,
        Origin origin,
        RunOutline outline,
        long work,
        Map<String, Long> spentNanos,
        @Nullable Origin blocker,
        String outcome) {}
