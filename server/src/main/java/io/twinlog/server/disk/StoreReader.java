package io.twinlog.server.disk;

import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StoredRow;
import io.twinlog.server.port.Store;
import io.twinlog.server.state.DiskState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches from this node's table store, a bounded number of reads at a time, with many rows in each. */
public final class StoreReader implements DiskReader {
    private static final int READS_IN_FLIGHT = 16;
    private static final int KEYS_PER_READ = 32;
    private static final int MAX_QUEUED = 1 << 20;
    private static final int BYTES_PER_GET = 512 << 10;
    /** A fetch stops about here. Its request runs again with what has come, and asks for the rest. */
    private static final int BYTES_PER_FETCH = 8 << 20;

    private static final class Fetch {
        final List<Found> found = new ArrayList<>();
        final Consumer<List<Found>> done;
        int left;
        long bytes;

        Fetch(int left, Consumer<List<Found>> done) {
            this.left = left;
            this.done = done;
        }
    }

    private record Item(Fetch fetch, Wanted wanted) {}

    private final Store store;
    private final DiskState state;
    private final Deque<Item> queue = new ArrayDeque<>();
    private long loads;
    private int inFlight;

    public StoreReader(Store store, DiskState state) {
        this.store = store;
        this.state = state;
    }

    @Override
    public void fetch(List<Wanted> wanted, Consumer<List<Found>> done) {
        if (queue.size() < MAX_QUEUED) {
            Fetch fetch = new Fetch(wanted.size(), done);
            wanted.forEach(one -> queue.add(new Item(fetch, one)));
        }
    }

    /** Starts the reads that were asked for in this pass. */
    public void poll() {
        if (loads != state.loads()) {
            loads = state.loads();
            inFlight = 0;
        }
        while (state.isLoaded() && inFlight < READS_IN_FLIGHT && !queue.isEmpty()) {
            Item first = queue.removeFirst();
            byte[] to = first.wanted.to();
            if (first.fetch.bytes > BYTES_PER_FETCH) {
                finish(first, null);
            } else if (to == null) {
                getRows(first);
            } else {
                Read read = new Read(List.of(first));
                Wanted range = first.wanted;
                store.scan(range.from(), to, range.rows(), Limits.SCAN_BYTES, page -> read.end(List.of(page)));
            }
        }
    }

    private void getRows(Item first) {
        List<Item> items = new ArrayList<>(List.of(first));
        while (items.size() < KEYS_PER_READ
                && !queue.isEmpty()
                && queue.getFirst().wanted.to() == null) {
            items.add(queue.removeFirst());
        }
        List<byte[]> keys = items.stream().map(item -> item.wanted.from()).toList();
        Read read = new Read(items);
        store.getLeading(keys, BYTES_PER_GET, values -> {
            List<Store.Page> pages = new ArrayList<>(keys.size());
            for (int i = 0; i < values.size(); i++) {
                byte[] value = values.get(i).orElse(null);
                pages.add(
                        new Store.Page(value == null ? List.of() : List.of(new StoredRow(keys.get(i), value)), false));
            }
            read.end(pages);
        });
    }

    private void finish(Item item, @Nullable Found found) {
        if (found != null) {
            item.fetch.found.add(found);
            item.fetch.bytes += found.bytes();
        }
        if (--item.fetch.left == 0) {
            item.fetch.done.accept(item.fetch.found);
        }
    }

    private final class Read {
        private final List<Item> items;
        private final long oldest = state.writtenThrough();
        private final long startedUnder = loads;

        Read(List<Item> items) {
            this.items = items;
            inFlight++;
        }

        void end(List<Store.Page> pages) {
            boolean sameContent = startedUnder == state.loads();
            inFlight -= sameContent ? 1 : 0;
            items.subList(pages.size(), items.size()).reversed().forEach(queue::addFirst);
            for (int i = 0; i < pages.size(); i++) {
                Item item = items.get(i);
                finish(item, sameContent ? new Found(item.wanted, pages.get(i), oldest, state.settledThrough()) : null);
            }
        }
    }
}
