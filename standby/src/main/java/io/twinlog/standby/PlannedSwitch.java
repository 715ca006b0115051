package io.twinlog.standby;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** It fences the primary only once it has seen a link at work, and then goes on for as long as that is. */
record PlannedSwitch(Site standby, Site primary) {
    /** A standby that is further behind would keep both sites from writing for too long. */
    private static final long MOST_LAG_MILLIS = 5000;

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(50);

    CompletableFuture<SiteView> run(SiteView own) {
        return awaitLink(own, own)
                .thenCompose(now -> now.is(Phase.PRIMARY)
                        ? standby.promote(false, 0)
                        : primary.fence()
                                .thenCompose(_ -> standby.look())
                                .thenCompose(view -> standby.promote(
                                        new SiteRequest.Promote(false, 0, view.nowMillis()),
                                        view,
                                        _ -> primary.look().thenApply(theirs -> theirs.is(Phase.FENCED)))));
    }

    /** Another order may promote it meanwhile. */
    private CompletableFuture<SiteView> awaitLink(SiteView first, SiteView now) {
        if (now.is(Phase.PRIMARY)) {
            return CompletableFuture.completedFuture(now);
        } else if (!now.is(Phase.FOLLOWING) || !now.record().problem().isEmpty() || now.lagMillis() > MOST_LAG_MILLIS) {
            throw ErrorCode.UNAVAILABLE.failure("this site is not following within " + MOST_LAG_MILLIS / 1000
                    + " s, so nothing was changed. See that the link runs, and look at: twinlog standby status");
        }
        return now.record().serial() > first.record().serial()
                ? CompletableFuture.completedFuture(now)
                : standby.pause(BETWEEN_LOOKS.toNanos())
                        .thenCompose(_ -> standby.look())
                        .thenCompose(next -> awaitLink(first, next));
    }
}
