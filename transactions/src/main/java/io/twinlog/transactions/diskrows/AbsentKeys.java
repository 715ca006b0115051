package io.twinlog.transactions.diskrows;

import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.storage.memory.KeyedHash;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Knows of most absent keys that they are absent, for the tables in which such keys are often sought. The row cache
 * cannot help there, since there is no end of keys that a table lacks.
 *
 * <p>A table's filter is filled by a scan of the table store. Each fetch that finds no row pays for a little of that scan,
 * so a filter never costs much more than the lack of it has. Writes go into the filter from the moment that the scan
 * begins, and a page counts only if the store had every earlier commit. So it holds every key that the table has.
 */
final class AbsentKeys {
    /** A fetch of one row costs about as much as scanning this many. */
    private static final int ROWS_PER_MISS = 32;

    private static final long SPREAD = 0x9E3779B97F4A7C15L;
    private static final int BYTES_PER_ROW = 256;
    private static final int PAGE_ROWS = 1_000;
    private static final int FIRST_WORDS = 1_024;

    // One key in a word lets one absent key in 20,000 through, two let one in 3,000, and eight let one in 30.
    private static final int BEST_KEYS_PER_WORD = 2;
    private static final int MOST_KEYS_PER_WORD_AT_FIRST = 5;
    private static final int MOST_KEYS_PER_WORD = 8;

    /** Each filter of a growing table lets some absent keys through. So they stay sparse while they take less than such a part of the room. */
    private static final int PART_IF_SPARSE = 8;

    private static final int KEYS_PER_WORD_TO_GROW = 4;

    /** A table with too many keys is scanned again only after its misses have cost this many times as much. */
    private static final int TOO_LARGE_PENALTY = 64;

    /** Nothing says when a table is dropped, so past this many the oldest is forgotten. */
    private static final int MAX_TABLES = 1_024;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final class Table {
        final int id;
        /** How many rows its misses have paid for and the scan has not read. */
        long credit;

        int wantedWords = FIRST_WORDS;

        @Nullable
        KeyFilter filter;

        /** Where the scan goes on. Null unless the filter is being filled. */
        byte @Nullable [] next;

        long publishedAtStart;
        /** The keys that the filter has taken, and the deletes that have made it less exact. */
        long load;

        long deletes;

        Table(int id) {
            this.id = id;
        }
    }

    /** One page of a scan. */
    private final class Request implements DiskReader.Asker {
        final Table table;
        final long askedNanos;

        @Nullable
        List<FetchResult> answer;

        Request(Table table, long askedNanos) {
            this.table = table;
            this.askedNanos = askedNanos;
        }

        @Override
        public boolean isAbandoned() {
            return !equals(request);
        }
    }

    private final Safepoint safepoint;
    private final KeyedHash hasher;
    /** The filters that are complete. Workers read them, so they change only at a safepoint. */
    private final Int2ObjectHashMap<KeyFilter> complete = new Int2ObjectHashMap<>();

    private final Int2ObjectHashMap<Table> tables = new Int2ObjectHashMap<>();
    private final Deque<Table> byAge = new ArrayDeque<>();
    /** The tables that have earned enough credit for a page to be read. */
    private final Deque<Table> due = new ArrayDeque<>();

    private @Nullable Request request;
    private long notBeforeNanos = Long.MIN_VALUE;
    private long words;
    private long mostWords;

    AbsentKeys(Safepoint safepoint, KeyedHash hasher, long mostBytes) {
        this.safepoint = safepoint;
        this.hasher = hasher;
        setMostBytes(mostBytes);
    }

    long bytes() {
        return words * Long.BYTES;
    }

    /** A filter takes long to fill again, so they may stay at up to a quarter more. */
    void setMostBytes(long bytes) {
        mostWords = Math.clamp(bytes / Long.BYTES, 1, Integer.MAX_VALUE);
        if (words > mostWords + mostWords / 4) {
            byAge.stream().takeWhile(_ -> words > mostWords).forEach(this::drop);
        }
    }

    /** Returns true only if the table has no such row. The caller must be in a batch. */
    boolean rulesOut(int tableId, RowKey key) {
        KeyFilter filter = complete.get(tableId);
        return filter != null && !filter.mayHold(hashOf(key));
    }

    /** A key's own hash has 29 bits, so alone it would let through one absent key in 50 once a table has ten million. */
    private long hashOf(RowKey key) {
        int own = key.hash() != RowKey.UNHASHED ? key.hash() : hasher.tag(key.array(), key.offset(), key.length());
        return ((long) LoggedCommit.checksum(key.array(), key.offset(), key.length()) << Integer.SIZE | own) * SPREAD;
    }

    /** Loads what {@link #follow} will need into the processor's cache. */
    int touch(int tableId, RowKey key) {
        KeyFilter filter = complete.get(tableId);
        return filter == null ? 0 : filter.touch(hashOf(key));
    }

    boolean hasFilter(int tableId) {
        return complete.containsKey(tableId);
    }

    /** A fetch has found no row. */
    void noteMiss(int tableId) {
        Table table = tables.get(tableId);
        if (table == null) {
            if (tables.size() == MAX_TABLES) {
                drop(tables.remove(byAge.removeFirst().id));
            }
            table = new Table(tableId);
            tables.put(tableId, table);
            byAge.add(table);
        }
        if (!complete.containsKey(tableId)) {
            table.credit += ROWS_PER_MISS;
            scheduleIfPaid(table);
        }
    }

    private void scheduleIfPaid(Table table) {
        boolean underWay = request != null && request.table.equals(table);
        if (table.credit >= PAGE_ROWS && !underWay && !due.contains(table)) {
            due.add(table);
        }
    }

    /** Takes note of a published write. Call this at a safepoint. */
    void follow(RowKey key, Writes write) {
        Table table = tables.get(write.tableId());
        KeyFilter filter = table == null ? null : table.filter;
        if (table == null || filter == null) {
            return;
        }
        if (write.valueLength() == Writes.NONE || filter.add(hashOf(key), !write.replacesDiskRow())) {
            table.load++;
        }
        table.deletes += write.valueLength() == Writes.NONE ? 1 : 0;
        // A table that is being loaded would otherwise be scanned again each time that it outgrew its filter.
        long moreWords = Math.min(3L * filter.wordCount(), mostWords - words);
        long keysPerWord = words + moreWords <= mostWords / PART_IF_SPARSE ? 1 : KEYS_PER_WORD_TO_GROW;
        if (table.next == null
                && table.load - 2 * table.deletes > keysPerWord * filter.wordCount()
                && moreWords >= Math.max(FIRST_WORDS, filter.wordCount() / 2)) {
            words += moreWords;
            table.filter = new KeyFilter((int) moreWords, filter);
            table.wantedWords = table.filter.wordCount();
            complete.put(table.id, table.filter);
        } else if (table.next == null && table.load > (long) MOST_KEYS_PER_WORD * filter.wordCount()) {
            drop(table);
        }
    }

    /** No worker may read any more. */
    void close() {
        complete.clear();
        clear();
    }

    /** Forgets everything, because writes may have been missed. Call this at a safepoint. */
    void clear() {
        byAge.forEach(this::drop);
        byAge.clear();
        tables.clear();
    }

    private void drop(Table table) {
        if (complete.containsKey(table.id)) {
            safepoint.stopWorkers();
            complete.remove(table.id);
        }
        if (table.filter != null) {
            words -= table.filter.wordCount();
            table.filter.close();
        }
        table.filter = null;
        table.next = null;
        table.load = 0;
        table.deletes = 0;
        due.remove(table);
        request = request != null && request.table.equals(table) ? null : request;
    }

    /** Goes on with the scans, one page at a time. Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos, DiskReader reader, long published) {
        Request last = request;
        if (last != null && (last.answer != null || nowNanos - last.askedNanos > PATIENCE_NANOS)) {
            request = null;
            FetchResult page = last.answer == null || last.answer.isEmpty() ? null : last.answer.getFirst();
            if (page != null && page.oldest() >= last.table.publishedAtStart && page.newest() <= published) {
                take(last.table, page);
            } else {
                notBeforeNanos = nowNanos + RETRY_NANOS;
            }
            scheduleIfPaid(last.table);
        }
        if (request != null || due.isEmpty()) {
            return Long.MAX_VALUE;
        } else if (nowNanos < notBeforeNanos) {
            return notBeforeNanos - nowNanos;
        }
        Table table = due.removeFirst();
        byte[] from = table.next != null ? table.next : begin(table, published);
        Request asked = new Request(table, nowNanos);
        request = asked;
        FetchRequest wanted = new FetchRequest(from, DiskKeys.tableStart(table.id + 1), PAGE_ROWS);
        reader.fetch(List.of(wanted), asked, answer -> asked.answer = answer);
        return Long.MAX_VALUE;
    }

    private byte[] begin(Table table, long published) {
        int wordCount = (int) Math.min(table.wantedWords, mostWords);
        for (Table other : byAge) {
            if (words + wordCount > mostWords && other.filter != null) {
                drop(other);
            }
        }
        words += wordCount;
        table.filter = new KeyFilter(wordCount, null);
        table.publishedAtStart = published;
        table.next = DiskKeys.tableStart(table.id);
        return table.next;
    }

    private void take(Table table, FetchResult page) {
        KeyFilter filter = Objects.requireNonNull(table.filter);
        List<StoredRow> rows = page.page().rows();
        for (StoredRow row : rows) {
            RowKey key = new RowKey(DiskKeys.keyOf(row.key()));
            filter.add(hashOf(key), true);
        }
        long load = table.load += rows.size();
        table.credit -= Math.max(PAGE_ROWS, page.bytes() / BYTES_PER_ROW);
        if (load > MOST_KEYS_PER_WORD_AT_FIRST * mostWords) {
            drop(table);
            table.credit = -TOO_LARGE_PENALTY * load;
        } else if (page.page().more() && !rows.isEmpty()) {
            table.next = Keys.successor(rows.getLast().key());
        } else if (load > (long) MOST_KEYS_PER_WORD_AT_FIRST * filter.wordCount()) {
            // The keys did not fit this filter, so the scan only counted them. The next one uses that count for the
            // filter's size.
            drop(table);
            table.wantedWords = Math.toIntExact(load / BEST_KEYS_PER_WORD);
        } else {
            safepoint.stopWorkers();
            complete.put(table.id, filter);
            table.next = null;
            table.credit = 0;
        }
    }
}
