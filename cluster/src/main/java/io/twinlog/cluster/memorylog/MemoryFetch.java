package io.twinlog.cluster.memorylog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.memorylog.SourceTrades.Trade;
import io.twinlog.cluster.messages.PeerMessage.Declined;
import io.twinlog.cluster.messages.PeerMessage.Part;
import io.twinlog.cluster.messages.PeerMessage.Place;
import io.twinlog.cluster.messages.PeerMessage.Pulled;
import io.twinlog.cluster.messages.PeerMessage.Stripe;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Pulls from other nodes into the memory tables. A copy comes in parts, each with the entries that were applied since the
 * last, so it finishes under any churn that the node could follow, and can change source half way. A seat's copy divides
 * into stripes from several sources, since one connection may carry less than the log. They are merged here, so that each
 * part is installed just after the entry that it shows.
 */
public final class MemoryFetch {
    private static final Logger LOG = NodeLog.of(MemoryFetch.class);

    private final ClusterContext context;
    private final EpochTables tables;
    private final Supplier<List<String>> sources;
    private final long atLeast;
    private List<StripeFetch> stripes;
    private @Nullable SourceTrades trades;
    private long sourceTerm;
    private long copyBegunAt;

    /**
     * @param sources the addresses of the nodes that may be asked now
     * @param atLeast the lowest index at which a copy is of use
     */
    public MemoryFetch(
            ClusterContext context, EpochTables tables, Supplier<List<String>> sources, Place from, long atLeast) {
        this.context = context;
        this.tables = tables;
        this.sources = sources;
        this.atLeast = atLeast;
        this.stripes = List.of(new StripeFetch(context, from));
    }

    public boolean copying() {
        return stripes.stream().anyMatch(StripeFetch::hasPartsToCome);
    }

    public long sourceTerm() {
        return sourceTerm;
    }

    /** The source of the first stripe. A read replica has no other. */
    public @Nullable String source() {
        return stripes.getFirst().source;
    }

    /** Returns whether it fitted. */
    public boolean onPulled(Pulled pulled) {
        Part part = pulled.part();
        StripeFetch stripe = stripes.get(pulled.from().stripe().number() % stripes.size());
        if (pulled.epoch() != tables.epoch()
                || !stripe.fits(pulled)
                || (part != null && part.position().index() < lowestUseful())
                || leavesLockManager(pulled)) {
            return false;
        }
        sourceTerm = Math.max(sourceTerm, pulled.term());
        stripe.add(pulled);
        for (boolean first = pulled.from().after() < 0; installPart(first) || applyEntry(); ) {
            first = false;
        }
        if (part != null && stripes.size() > 1) {
            trade(pulled.from().stripe().number(), part);
        }
        divide();
        return true;
    }

    private void trade(int stripe, Part part) {
        Objects.requireNonNull(trades).onPart(stripe, part.content().length);
        Trade trade = trades.next(
                stripes.stream().map(each -> each.place().cursor() == null).toList());
        if (trade != null) {
            Coverage.MEMORY_COPY_TRADED_SOURCES.mark();
            stripes.get(trade.behind()).tradeSourceWith(stripes.get(trade.ahead()));
        }
    }

    /**
     * A node that has just started hears the lock manager first. That is the worst source, since each of its parts stops
     * its workers and waits for a commit, and the other stripes can go no faster. Its late replies are dropped too, or
     * the next source's would not fit.
     */
    private boolean leavesLockManager(Pulled pulled) {
        if (pulled.from().cursor() == null
                || context.settings.replica()
                || !pulled.upstream().equals(List.of(pulled.lockManager()))) {
            return false;
        }
        String address = context.addressOf(pulled.lockManager());
        List<String> better = sources.get();
        if (better.isEmpty() || better.contains(address)) {
            return false;
        }
        abandon(address);
        return true;
    }

    public void onDeclined(Declined declined) {
        for (StripeFetch stripe : stripes) {
            if (stripe.isAnsweredBy(declined) && declined.gone()) {
                Coverage.FETCH_FELL_OUT_OF_WINDOW.mark();
                LOG.debug("The entries that a fetch needs have left the source's window");
                stripes = List.of(new StripeFetch(context, Place.START_OF_COPY));
                stripes.getFirst().turnTo(stripe.source);
            } else if (stripe.isAnsweredBy(declined)) {
                stripe.onDeclined(declined.askInstead());
            }
        }
    }

    /** Turns to other sources for all that came from the address. */
    public void abandon(String address) {
        stripes.stream().filter(stripe -> address.equals(stripe.source)).forEach(stripe -> stripe.turnTo(null));
    }

    public void changeSource() {
        stripes.forEach(stripe -> stripe.turnTo(null));
    }

    public void askAgain() {
        stripes.forEach(stripe -> stripe.restart(0));
    }

    /** Asks if that is due, and returns when it next has work. */
    public long poll() {
        long next = Long.MAX_VALUE;
        for (StripeFetch stripe : stripes) {
            next = Math.min(next, stripe.poll(this::chooseSource, tables.epoch(), lowestUseful()));
        }
        return next;
    }

    /** The tables never go back, even for a new copy. */
    private long lowestUseful() {
        return Math.max(atLeast, tables.applied());
    }

    /** Prefers a source that no other stripe is using. */
    private @Nullable String chooseSource() {
        List<String> all = sources.get();
        List<String> free = all.stream()
                .filter(address -> stripes.stream().noneMatch(stripe -> address.equals(stripe.source)))
                .toList();
        List<String> choices = free.isEmpty() ? all : free;
        return choices.isEmpty() ? null : choices.get(context.ports.random().nextInt(choices.size()));
    }

    private void divide() {
        StripeFetch whole = stripes.getFirst();
        Place place = whole.place();
        if (stripes.size() > 1 || place.cursor() == null || context.settings.replica()) {
            return;
        }
        int count = Math.min(Stripe.MOST, sources.get().size());
        // A node that has just started hears the others one by one.
        if (count == Stripe.MOST || (count > 1 && context.now() - copyBegunAt > context.intervals.heartbeat())) {
            stripes = IntStream.range(0, count)
                    .mapToObj(n ->
                            new StripeFetch(context, new Place(place.after(), place.cursor(), new Stripe(n, count))))
                    .toList();
            stripes.getFirst().turnTo(whole.source);
            trades = new SourceTrades(context.settings.sizes().inFlightBytes());
            Coverage.MEMORY_COPY_STRIPED.mark();
            LOG.debug("The copy goes on in {} stripes", count);
        }
    }

    private boolean installPart(boolean first) {
        for (StripeFetch stripe : stripes) {
            Part part = stripe.takePartAt(tables.applied());
            if (part == null) {
                continue;
            }
            if (first) {
                copyBegunAt = context.now();
                Coverage.MEMORY_COPY_BEGUN.mark();
                LOG.info("Copying the memory tables from {}", source());
            }
            tables.install(part, first, !copying());
            if (tables.whole()) {
                Coverage.MEMORY_COPY_ENDED.mark();
                LOG.info(
                        "Copied the memory tables in {} ms",
                        Duration.ofNanos(context.now() - copyBegunAt).toMillis());
            }
            return true;
        }
        return false;
    }

    private boolean applyEntry() {
        long index = tables.applied() + 1;
        Entry entry = stripes.stream().anyMatch(StripeFetch::holdsUpEntries)
                ? null
                : stripes.get((int) (index % stripes.size())).takeEntry(index);
        if (entry != null) {
            tables.apply(entry);
        }
        return entry != null;
    }
}
