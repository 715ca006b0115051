package io.twinlog.standby;

import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.RevocationWait;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The command's side of a {@link RevocationWait}. */
public final class StandbyConfirmation {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    private final Site primary;
    private final Version change;
    private final long endNanos;

    private StandbyConfirmation(Site primary, Version change, Duration patience) {
        this.primary = primary;
        this.change = change;
        endNanos = primary.nowNanos() + patience.toNanos();
    }

    /** Gives what a committed change of the credentials still waits for, or nothing once no other site can take the old ones. */
    public static CompletableFuture<String> await(Site primary, Version change, Duration patience) {
        StandbyConfirmation confirmation = new StandbyConfirmation(primary, change, patience);
        return primary.ask(new SiteRequest.AskStandby())
                .thenCompose(
                        view -> confirmation.await(view.record().revocations().asked(), view));
    }

    private CompletableFuture<String> await(long question, SiteView view) {
        if (view.generation() != Generations.of(change.epoch())) {
            return CompletableFuture.completedFuture(
                    "the sites have changed their roles since, and the present primary may lack it");
        } else if (view.record().otherId() == 0 || view.record().revocations().confirmed() >= question) {
            return CompletableFuture.completedFuture("");
        } else if (primary.nowNanos() - endNanos >= 0) {
            return CompletableFuture.completedFuture(describe(view));
        }
        return primary.pause(BETWEEN_LOOKS.toNanos())
                .thenCompose(_ -> primary.look())
                .thenCompose(next -> await(question, next));
    }

    private static String describe(SiteView view) {
        String silent = view.record().revocations().silentNodes();
        String advice = silent.isEmpty()
                ? ". See that the link runs, and look at 'twinlog standby status' there"
                : ", where the link has no word from " + silent
                        + ". If a replica or a former seat no longer runs, say so there with 'twinlog credentials forget NODE'";
        return "the other site, %016x, may still take the old credentials"
                        .formatted(view.record().otherId()) + advice
                + ". If that site is stopped for good, say so here with 'twinlog standby forget'";
    }
}
