package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.transactions.execute.SchemaChanges;
import java.util.concurrent.TimeUnit;

/** Makes the first change of the schema at feature level 7, which gives old tables a history and marks the move for watches. */
final class SchemaMigration {
    private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EngineContext context;
    private final OwnCalls ownCalls;
    private long pauseNanos = FIRST_PAUSE_NANOS;
    private long dueAtNanos = Long.MIN_VALUE;

    SchemaMigration(EngineContext context, OwnCalls ownCalls) {
        this.context = context;
        this.ownCalls = ownCalls;
    }

    void poll(long nowNanos) {
        if (nowNanos >= dueAtNanos
                && context.memory().hasReached(FeatureLevel.RELEASE_0_8)
                && SchemaChanges.needsMigration(context.memory().schema())) {
            dueAtNanos = Long.MAX_VALUE;
            ownCalls.run(SchemaChanges.migrate(), _ -> {
                dueAtNanos = context.clock().nowNanos() + pauseNanos;
                pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
            });
        }
    }
}
