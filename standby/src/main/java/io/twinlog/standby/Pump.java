package io.twinlog.standby;

import io.twinlog.protocol.Version;
import io.twinlog.transactions.site.CopiedRows;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves commits from a primary to its standby, in rounds, until either changes its role or a call fails. The next round is read
 * while the last is written. No more may overlap, since {@link io.twinlog.transactions.site.LinkNews} counts on that. During a
 * first copy each round also brings a page of rows.
 */
final class Pump {
    private static final Duration BUSY_PERIOD = Duration.ofMillis(50);
    private static final Duration IDLE_PERIOD = Duration.ofMillis(200);

    enum End {
        ROLE_CHANGED,
        /** The primary's change log does not continue the standby's tables. */
        GAP
    }

    interface Listener {
        /** @param hasAllCommits whether the standby now has every commit that the primary's view covers */
        void onWritten(SiteView primarys, SiteView standbys, boolean hasAllCommits);
    }

    /** @param copied null unless the round has read rows */
    private record Round(
            long askedNanos,
            SiteView view,
            RedoPage page,
            @Nullable CopiedRows copied) {
        boolean isCurrent() {
            return copied == null && hasAllCommits();
        }

        /** A page that ends among commits which a reset has moved may lack some that came before the view. */
        boolean hasAllCommits() {
            Version through = page.through();
            return through.compareTo(view.version()) >= 0 && !through.isBound();
        }

        /**
         * Only a site whose disks may have gone back commits at the very start of an epoch. A first copy's rows are ahead of its
         * commits, so the chain does not show whether those were lost.
         */
        boolean mayHaveGoneBack() {
            return page.records().stream()
                    .anyMatch(record -> record.commit().version().position() == 0);
        }

        long nextNanos() {
            // A promotion may be waiting for the next rounds.
            boolean isIdle = page.records().isEmpty() && !view.is(Phase.FENCED);
            return askedNanos + (!isCurrent() ? 0 : (isIdle ? IDLE_PERIOD : BUSY_PERIOD).toNanos());
        }
    }

    private final Site primary;
    private final Site standby;
    private final Listener listener;
    private final CompletableFuture<End> ended = new CompletableFuture<>();
    private volatile SiteView written;
    /** The standby's wall clock is at least this far ahead of the link's steady one. */
    private volatile long leadMillis;

    Pump(Site primary, Site standby, SiteView standbys, Listener listener) {
        this.primary = primary;
        this.standby = standby.asIn(standbys);
        this.listener = listener;
        written = standbys;
        onAnswer(standbys);
    }

    private void onAnswer(SiteView view) {
        written = view;
        leadMillis = view.nowMillis() - Duration.ofNanos(primary.nowNanos()).toMillis();
    }

    SiteView lastWritten() {
        return written;
    }

    CompletableFuture<End> run() {
        goOn(written.record(), read(written.record()), CompletableFuture.completedFuture(true));
        return ended;
    }

    /** It returns nothing, so that no chain of futures grows with the rounds. */
    private void goOn(SiteRecord before, CompletableFuture<Optional<Round>> reading, CompletableFuture<?> writing) {
        var _ = writing.thenCompose(_ -> reading)
                .thenAccept(round -> {
                    if (round.isEmpty()) {
                        ended.complete(End.ROLE_CHANGED);
                    } else if (!before.progress().isContinuedBy(round.get().page)
                            || (before.phase() == Phase.COPYING && round.get().mayHaveGoneBack())) {
                        ended.complete(End.GAP);
                    } else {
                        take(before, round.get());
                    }
                })
                .exceptionally(error -> {
                    ended.completeExceptionally(error);
                    return null;
                });
    }

    private void take(SiteRecord before, Round round) {
        Batch batch = new Batch(
                before.with(before.marks().forcedAt(round.view.record().marks().forcedEpoch())), standby.isAtLevel8());
        round.page.records().forEach(batch::add);
        if (round.copied != null) {
            batch.add(round.copied);
        }
        if (round.isCurrent()) {
            long askedMillis = leadMillis + Duration.ofNanos(round.askedNanos).toMillis();
            boolean isFenced = round.view.is(Phase.FENCED) && !round.view.isTurning();
            batch.endAsCurrent(askedMillis, round.page.expiryMillis(), isFenced);
        } else {
            batch.end();
        }
        CompletableFuture<?> writing = CompletableFuture.completedFuture(true);
        for (SiteRequest.Follow step : batch.steps()) {
            writing = writing.thenCompose(_ -> standby.ask(step)).thenAccept(this::onAnswer);
        }
        goOn(
                batch.record(),
                primary.pause(round.nextNanos() - primary.nowNanos()).thenCompose(_ -> read(batch.record())),
                writing.thenRun(() -> listener.onWritten(round.view, written, round.hasAllCommits())));
    }

    /** The rows are read after the view, and the commits end with it. So no row is older than the commits before it. */
    private CompletableFuture<Optional<Round>> read(SiteRecord standbys) {
        long askedNanos = primary.nowNanos();
        return primary.look().thenCompose(view -> {
            if (!Link.mayFeed(view, written) || !Link.outranks(written, view) || view.awaitsOther()) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            byte[] cursor = standbys.progress().cursor();
            CompletableFuture<Optional<CopiedRows>> rows = cursor == null
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : primary.asIn(view).rows(cursor).thenApply(Optional::of);
            return primary.changes(standbys.progress().position().version(), view.version())
                    .thenCombine(
                            rows,
                            (page, copied) -> Optional.of(new Round(askedNanos, view, page, copied.orElse(null))));
        });
    }
}
