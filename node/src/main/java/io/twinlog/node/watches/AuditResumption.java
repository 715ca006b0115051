package io.twinlog.node.watches;

import io.twinlog.node.activity.AuditEntry;
import io.twinlog.node.watches.AuditReads.Page;
import io.twinlog.node.watches.AuditReads.Query;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Goes on after a version of the other site. This one has that site's entries under later versions of its own, so it passes over
 * those whose origin the reader has had.
 */
public final class AuditResumption {
    private final Version seen;
    private final Function<Query, CompletableFuture<Page>> pages;
    private final List<AuditEntry> kept = new ArrayList<>();
    private final CompletableFuture<Page> done = new CompletableFuture<>();
    private boolean isPast;
    /** The page to give, unless a later entry turns out to be one that the reader has had. */
    private @Nullable Page full;

    private AuditResumption(Version seen, Function<Query, CompletableFuture<Page>> pages) {
        this.seen = seen;
        this.pages = pages;
    }

    /** It reads one page, unless the query is from before a switch. */
    public static CompletableFuture<Page> read(Query query, Function<Query, CompletableFuture<Page>> pages) {
        if (query.after().equals(Version.ZERO)
                || Generations.isStandby(query.after().epoch())) {
            return pages.apply(query);
        }
        AuditResumption resumption = new AuditResumption(query.after(), pages);
        resumption.goOn(query);
        return resumption.done;
    }

    private void goOn(Query query) {
        var _ = pages.apply(query)
                .thenAccept(page -> {
                    page.entries().forEach(this::take);
                    boolean isAmongCopies =
                            Generations.isStandby(Version.parse(page.next()).epoch());
                    Page answer = full != null ? full : new Page(kept, page.next(), page.more(), page.commitsAfter());
                    if (page.more() && isAmongCopies && !isPast) {
                        full = kept.size() < query.limit() ? null : answer;
                        goOn(query.continued(page));
                    } else {
                        done.complete(answer);
                    }
                })
                .exceptionally(error -> {
                    done.completeExceptionally(error);
                    return null;
                });
    }

    private void take(AuditEntry entry) {
        String origin = entry.origin();
        if (origin != null && !isPast && Version.parse(origin).compareTo(seen) <= 0) {
            kept.clear();
            full = null;
        } else {
            isPast |= origin != null;
            if (full == null) {
                kept.add(entry);
            }
        }
    }
}
