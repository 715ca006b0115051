package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.NodeLog;
import io.twinlog.transactions.execute.SiteOperations;
import io.twinlog.transactions.state.SiteRecord;
import org.slf4j.Logger;

/** Runs {@link SiteOperations#beginEpoch} for a primary that has another site. */
final class SiteKeeper {
    private static final Logger LOG = NodeLog.of(SiteKeeper.class);

    private final EngineContext context;
    private final OwnCalls ownCalls;
    private final Attempts attempts = new Attempts();
    private final Attempts holdAttempts = new Attempts();

    SiteKeeper(EngineContext context, OwnCalls ownCalls) {
        this.context = context;
        this.ownCalls = ownCalls;
    }

    /** Returns whether the site waits for the other. */
    boolean poll(long nowNanos) {
        long clusterId = context.logs().clusterId();
        if (!context.disk().hasOtherSite(clusterId)) {
            return false;
        } else if (!context.memory().hasReached(FeatureLevel.RELEASE_0_9)) {
            keepHold(nowNanos);
            return false;
        }
        SiteRecord site = context.disk().site(clusterId);
        boolean awaits = site.awaitsOtherIn(context.memory().epoch());
        if (attempts.isDue(nowNanos) && (awaits || site.marks().confirmedEpoch() == 0)) {
            attempts.begin();
            ownCalls.run(SiteOperations.beginEpoch(), failure -> {
                if (failure.isPresent()) {
                    attempts.allowAnother(context.clock().nowNanos());
                } else if (awaits) {
                    LOG.info("For now, {}", site.waitIn(context.memory().epoch()));
                }
            });
        }
        return awaits;
    }

    private void keepHold(long nowNanos) {
        if (holdAttempts.isDue(nowNanos)) {
            holdAttempts.begin();
            ownCalls.run(
                    SiteOperations.keepHold(),
                    failure -> failure.ifPresent(
                            _ -> holdAttempts.allowAnother(context.clock().nowNanos())));
        }
    }
}
