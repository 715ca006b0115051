package io.twinlog.transactions.diskrows;

import io.twinlog.ports.Clock;
import io.twinlog.ports.Store;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.admission.FairQueue;
import io.twinlog.transactions.state.DiskState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from this node's table store, a bounded number of reads at a time, with many rows in each. When short reads
 * have to wait for that, other nodes take some.
 *
 * <p>A scan's limit says little about its length, so every scan is first tried as a short one. It moves to the line of
 * long reads only once it has proved to be long.
 */
public final class StoreReader implements DiskReader {
    private static final int READS_IN_FLIGHT = 32;
    /** Fetches of more rows than this have a line of their own, so that a single row never waits behind them. */
    public static final int SHORT_FETCH_ROWS = 512;

    /**
     * A scan whose limit is above {@code SHORT_FETCH_ROWS} is first tried with this limit, since most scans find few
     * rows.
     */
    private static final int TRIAL_ROWS = 32;

    private static final int LONG_READS_IN_FLIGHT = 4;
    private static final int KEYS_PER_READ = 16;
    private static final int MAX_QUEUED = 1 << 18;

    /** Any read but a long scan ends with the row that reaches this. That bounds what the reads in flight can bring. */
    private static final int BYTES_PER_READ = 256 << 10;
    /** Past this in all unfinished fetches together, each stops as soon as it has something. */
    private static final int UNFINISHED_BYTES = 16 << 20;

    /** How long the line must have stood before others help, which costs a round trip. */
    private static final long RELIEF_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** Other nodes' table stores. */
    public interface Relief {
        /** Null if none can take more now. */
        @Nullable
        Helper idlest();
    }

    public interface Helper {
        /** How many rows or short scans it takes at once. */
        int room();

        /** Always calls back, soon but not at once, with whichever of them it got. */
        void get(List<FetchRequest> rows, Consumer<Map<FetchRequest, FetchResult>> done);
    }

    private static final class Fetch {
        final List<FetchResult> found = new ArrayList<>();
        final Asker asker;
        final Consumer<List<FetchResult>> done;
        /** The items that it still waits for. Zero once it has ended, though some may be queued or in flight. */
        int left;

        long bytes;

        Fetch(int left, Asker asker, Consumer<List<FetchResult>> done) {
            this.left = left;
            this.asker = asker;
            this.done = done;
        }
    }

    private record Item(Fetch fetch, FetchRequest wanted) {
        FetchRequest trial() {
            return trialRows(wanted) == wanted.rows()
                    ? wanted
                    : new FetchRequest(wanted.from(), wanted.to(), trialRows(wanted), wanted.sieve());
        }

        boolean isAnsweredByTrial(Store.Page page) {
            return !page.more() || page.rows().size() >= wanted.rows();
        }
    }

    private static final class Line {
        private static final long WORK_PER_ITEM = 100;

        /** The items whose turn has come. */
        final Deque<Item> queue = new ArrayDeque<>();

        private final FairQueue<Waiting> turns = new FairQueue<>();
        private int itemsOutOfTurn;
        final Set<Read> inFlight = new LinkedHashSet<>();
        final int maxInFlight;

        Line(int maxInFlight) {
            this.maxInFlight = maxInFlight;
        }

        void add(List<Item> items) {
            Waiting fetch = new Waiting(items);
            fetch.share.belongTo(items.getFirst().fetch.asker.credential());
            fetch.share.join();
            itemsOutOfTurn += items.size();
        }

        int size() {
            return queue.size() + itemsOutOfTurn;
        }

        /** Also gives the next fetches their turn. */
        boolean hasNext() {
            while (queue.size() < KEYS_PER_READ && !turns.isEmpty()) {
                Waiting fetch = Objects.requireNonNull(turns.next());
                fetch.share.charge(WORK_PER_ITEM * fetch.items.size());
                fetch.share.close();
                itemsOutOfTurn -= fetch.items.size();
                queue.addAll(fetch.items);
            }
            return !queue.isEmpty();
        }

        private final class Waiting {
            final FairQueue<Waiting>.Share share = turns.newShare(this);
            final List<Item> items;

            Waiting(List<Item> items) {
                this.items = items;
            }
        }
    }

    private final Store store;
    private final DiskState state;
    private final Clock clock;
    private final Relief relief;
    private final Line shortFetches = new Line(READS_IN_FLIGHT);
    private final Line longFetches = new Line(LONG_READS_IN_FLIGHT);
    private final QueueDelayEstimator gauge = new QueueDelayEstimator();
    private long loads;
    private long standingSinceNanos = Long.MAX_VALUE;
    private long unfinishedBytes;

    public StoreReader(Store store, DiskState state, Clock clock, Relief relief) {
        this.store = store;
        this.state = state;
        this.clock = clock;
        this.relief = relief;
    }

    @Override
    public void fetch(List<FetchRequest> wanted, Asker asker, Consumer<List<FetchResult>> done) {
        long rows = 0;
        for (FetchRequest one : wanted) {
            rows += trialRows(one);
        }
        // A sweep or a build reads one page after another, so it would get only one for each fetch of anybody else's.
        boolean isOwnPage = wanted.size() == 1
                && wanted.getFirst().rows() > SHORT_FETCH_ROWS
                && asker.credential().equals(FairQueue.OWN_WORK);
        Line line = rows <= SHORT_FETCH_ROWS && !isOwnPage ? shortFetches : longFetches;
        if (line.size() < MAX_QUEUED && !wanted.isEmpty()) {
            Fetch fetch = new Fetch(wanted.size(), asker, done);
            if (asker.hasBegun() || isOwnPage) {
                wanted.reversed().forEach(one -> line.queue.addFirst(new Item(fetch, one)));
            } else {
                line.add(wanted.stream().map(one -> new Item(fetch, one)).toList());
            }
        }
    }

    private static int trialRows(FetchRequest wanted) {
        // A sifted scan also lands on about two rows for each that it finds.
        int trial = wanted.sieve() == null ? TRIAL_ROWS : SHORT_FETCH_ROWS;
        return wanted.rows() <= SHORT_FETCH_ROWS ? wanted.rows() : trial;
    }

    /** Starts the reads that were asked for. While it is not called, no more are begun. */
    public void poll() {
        if (loads != state.loads()) {
            loads = state.loads();
            // A store that has failed never calls back, so the reads in flight are ended here.
            List.copyOf(shortFetches.inFlight).forEach(read -> read.end(List.of()));
            List.copyOf(longFetches.inFlight).forEach(read -> read.end(List.of()));
        }
        int queued = shortFetches.size();
        startReads(shortFetches);
        startReads(longFetches);
        askHelpers();
        gauge.countStarted(queued - shortFetches.size());
    }

    private void askHelpers() {
        Deque<Item> queue = shortFetches.queue;
        if (shortFetches.hasNext()) {
            standingSinceNanos = Math.min(standingSinceNanos, clock.nowNanos());
            boolean helped = clock.nowNanos() - standingSinceNanos >= RELIEF_NANOS;
            while (helped && shortFetches.hasNext() && needsMore(queue.getFirst().fetch)) {
                helped = askHelper(queue);
            }
        }
        standingSinceNanos = shortFetches.hasNext() ? standingSinceNanos : Long.MAX_VALUE;
    }

    private boolean askHelper(Deque<Item> queue) {
        Helper helper = relief.idlest();
        if (helper == null) {
            return false;
        }
        List<Item> items = new ArrayList<>();
        while (items.size() < helper.room() && shortFetches.hasNext()) {
            items.add(queue.removeFirst());
        }
        helper.get(items.stream().map(Item::trial).toList(), answers -> {
            for (Item item : items) {
                FetchResult found = answers.get(item.trial());
                if (found == null) {
                    queue.addFirst(item);
                    gauge.countStarted(-1);
                } else if (item.isAnsweredByTrial(found.page())) {
                    finish(item.fetch, new FetchResult(item.wanted, found.page(), found.oldest(), found.newest()));
                } else {
                    moveToLongLine(item);
                }
            }
        });
        return true;
    }

    private void moveToLongLine(Item item) {
        if (item.fetch.asker.hasBegun()) {
            longFetches.queue.addFirst(item);
        } else {
            longFetches.add(List.of(item));
        }
    }

    private static boolean startsWithRow(Deque<Item> queue) {
        return !queue.isEmpty() && queue.getFirst().wanted.to() == null;
    }

    private static List<Item> takeRows(Deque<Item> queue, int most) {
        List<Item> items = new ArrayList<>();
        while (items.size() < most && startsWithRow(queue)) {
            items.add(queue.removeFirst());
        }
        return items;
    }

    @Override
    public long waitNanos() {
        return gauge.waitNanos(shortFetches.size(), clock.nowNanos());
    }

    private void startReads(Line line) {
        while (line.hasNext()) {
            FetchRequest first = line.queue.getFirst().wanted;
            byte[] to = first.to();
            if (!needsMore(line.queue.getFirst().fetch)) {
                finish(line.queue.removeFirst().fetch, null);
            } else if (!state.isLoaded() || line.inFlight.size() >= line.maxInFlight) {
                return;
            } else if (to == null) {
                getRows(line);
            } else if (line.equals(shortFetches)) {
                tryShortScan(line.queue.removeFirst(), to);
            } else {
                Read read = new Read(line, List.of(line.queue.removeFirst()));
                scan(first, to, page -> read.end(List.of(page)));
            }
        }
    }

    private void scan(FetchRequest wanted, byte[] to, Consumer<Store.Page> done) {
        Sieve sieve = wanted.sieve();
        if (sieve == null) {
            store.scan(wanted.from(), to, wanted.rows(), Limits.SCAN_BYTES, done);
        } else {
            store.sift(wanted.from(), to, sieve, wanted.rows(), Limits.SCAN_BYTES, done);
        }
    }

    private void tryShortScan(Item item, byte[] to) {
        Read read = new Read(shortFetches, List.of(item));
        Consumer<Optional<Store.Page>> done = page -> {
            if (page.filter(item::isAnsweredByTrial).isPresent()) {
                read.end(List.of(page.get()));
            } else if (shortFetches.inFlight.remove(read)) {
                moveToLongLine(item);
            }
        };
        Sieve sieve = item.wanted.sieve();
        if (sieve == null) {
            store.scanBriefly(item.wanted.from(), to, trialRows(item.wanted), BYTES_PER_READ, done);
        } else {
            store.siftBriefly(item.wanted.from(), to, sieve, trialRows(item.wanted), BYTES_PER_READ, done);
        }
    }

    private void getRows(Line line) {
        List<Item> items = takeRows(line.queue, KEYS_PER_READ);
        List<byte[]> keys = new ArrayList<>(items.size());
        items.forEach(item -> keys.add(item.wanted.from()));
        Read read = new Read(line, items);
        store.getLeading(keys, BYTES_PER_READ, values -> {
            List<Store.Page> pages = new ArrayList<>(keys.size());
            for (int i = 0; i < values.size(); i++) {
                byte[] value = values.get(i).orElse(null);
                pages.add(
                        new Store.Page(value == null ? List.of() : List.of(new StoredRow(keys.get(i), value)), false));
            }
            read.end(pages);
        });
    }

    private boolean needsMore(Fetch fetch) {
        return fetch.left > 0
                && fetch.bytes <= (unfinishedBytes > UNFINISHED_BYTES ? 0 : fetch.asker.mostBytes())
                && !fetch.asker.isAbandoned();
    }

    /** Ends one item of the fetch. One that has enough ends at once, or it would hold its rows while other items wait. */
    private void finish(Fetch fetch, @Nullable FetchResult found) {
        if (fetch.left == 0) {
            return;
        } else if (found != null) {
            long bytes = found.bytes();
            fetch.found.add(found);
            fetch.bytes += bytes;
            unfinishedBytes += bytes;
        }
        fetch.left--;
        if (!needsMore(fetch)) {
            fetch.left = 0;
            unfinishedBytes -= fetch.bytes;
            List<FetchResult> all = List.copyOf(fetch.found);
            fetch.found.clear();
            fetch.done.accept(all);
        }
    }

    private final class Read {
        private final Line line;
        private final List<Item> items;
        private final long oldest = state.writtenThrough();
        private final long startedUnder = loads;

        Read(Line line, List<Item> items) {
            this.line = line;
            this.items = items;
            line.inFlight.add(this);
        }

        /** Items past the last page go back to the head of the line, and all do if the store's content was replaced. */
        void end(List<Store.Page> pages) {
            if (!line.inFlight.remove(this)) {
                return;
            }
            int answered = startedUnder == state.loads() ? pages.size() : 0;
            for (int i = items.size() - 1; i >= answered; i--) {
                line.queue.addFirst(items.get(i));
            }
            for (int i = 0; i < answered; i++) {
                Item item = items.get(i);
                finish(item.fetch, new FetchResult(item.wanted, pages.get(i), oldest, state.settledThrough()));
            }
        }
    }
}
