package io.twinlog.standby;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.site.Holder;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.RevocationWait;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** The link's side of a {@link RevocationWait}: asks every node of the standby, and tells the primary. The copying goes on meanwhile. */
final class RevocationRelay {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(100);

    private final Nodes nodes;
    private final AtomicBoolean isBusy = new AtomicBoolean();
    private final AtomicInteger failures = new AtomicInteger();

    RevocationRelay(Nodes nodes) {
        this.nodes = nodes;
    }

    /** @param own a view of the standby when it had all commits that the primary's view covers */
    void onCaughtUp(Site primary, SiteView source, Site standby, SiteView own) {
        RevocationWait wait = source.record().revocations();
        if (!wait.isOpen() || !isBusy.compareAndSet(false, true)) {
            return;
        }
        // A node that is recorded after this read takes no token until it has applied those commits.
        var _ = standby.holders()
                .thenCombine(nodes.seats(standby.db()), RevocationRelay::union)
                .thenCompose(all -> ask(standby, all, own.version(), standby.nowNanos() + PATIENCE.toNanos()))
                .thenCompose(silent -> primary.asIn(source).ask(new SiteRequest.Answer(wait.asked(), silent)))
                .whenComplete((view, _) -> {
                    boolean isDone = view != null && view.record().revocations().confirmed() >= wait.asked();
                    int retries = failures.updateAndGet(before -> isDone ? 0 : before + 1);
                    primary.db().threads().backOff(retries, () -> isBusy.set(false));
                });
    }

    private static Set<Holder> union(List<Holder> recorded, List<Holder> seats) {
        Set<Holder> all = new ConcurrentSkipListSet<>(Comparator.comparing(Holder::toString));
        all.addAll(recorded);
        all.addAll(seats);
        return all;
    }

    /** Gives the names of those that have not confirmed. */
    private CompletableFuture<String> ask(Site standby, Set<Holder> awaited, Version version, long endNanos) {
        // The last round begins after the time is up, or one silent node would leave the others with their first
        // answers.
        boolean isLast = standby.nowNanos() - endNanos >= 0;
        Twinlog impatient = standby.db().withTimeout(PATIENCE);
        return CompletableFuture.allOf(awaited.stream()
                        .map(node -> nodes.obeysCredentials(impatient, node.address(), version)
                                .handle((obeys, error) -> error == null && obeys && awaited.remove(node)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> awaited.isEmpty() || isLast
                        ? CompletableFuture.completedFuture(
                                awaited.stream().map(Holder::toString).collect(Collectors.joining(", ")))
                        : standby.pause(BETWEEN_QUESTIONS.toNanos())
                                .thenCompose(_ -> ask(standby, awaited, version, endNanos)));
    }
}
