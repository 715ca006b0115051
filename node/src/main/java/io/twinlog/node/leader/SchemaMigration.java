package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.transactions.execute.SchemaChanges;

/** Makes the first change of the schema at feature level 7, which gives old tables a history and marks the move for watches. */
final class SchemaMigration {
    private final EngineContext context;
    private final OwnCalls ownCalls;
    private final Attempts attempts = new Attempts();

    SchemaMigration(EngineContext context, OwnCalls ownCalls) {
        this.context = context;
        this.ownCalls = ownCalls;
    }

    void poll(long nowNanos) {
        if (attempts.isDue(nowNanos)
                && context.memory().hasReached(FeatureLevel.RELEASE_0_8)
                && SchemaChanges.needsMigration(context.memory().schema())) {
            attempts.begin();
            ownCalls.run(
                    SchemaChanges.migrate(),
                    _ -> attempts.allowAnother(context.clock().nowNanos()));
        }
    }
}
