package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.Memory;
import java.util.Arrays;

/**
 * Collects the keys of a batch, in any of a store's trees, and then searches for them all in step: every node of a level, and
 * then every row. So a batch waits for memory once for each level.
 *
 * <p>It takes no latches and stores nothing in the tables. Under a writer it may stray, which costs time alone: see
 * {@link SizeClass}. Only a search of an ordered table that was checked at every step leaves a {@link LeafHints hint}.
 */
final class TreePrefetcher {
    private static final int CAPACITY = 256;
    /** Among more rows than this with tying tags, the search goes on by halves. */
    private static final int MAX_ROWS_PER_KEY = 6;
    /** More rounds than any tree is high. It ends a search that has strayed into a circle. */
    private static final int MAX_ROUNDS = 16;

    private static final long UNCHECKED = -1;

    private final LeafHints hints;
    private final CacheWarmer warmer = new CacheWarmer();
    private final MemoryTable[] tables = new MemoryTable[CAPACITY];
    private final RowKey[] keys = new RowKey[CAPACITY];

    /** For an index entry that is known to exist, the row that probably holds it. Otherwise 0. */
    private final long[] holders = new long[CAPACITY];
    /** The block that each search has reached. */
    private final long[] places = new long[CAPACITY];
    /** The latch of the node that each search came through, 0 at a root, or {@link #UNCHECKED}. */
    private final long[] latches = new long[CAPACITY];

    private final long[] seen = new long[CAPACITY];
    private final int[] lows = new int[CAPACITY];
    private final int[] highs = new int[CAPACITY];

    private final Searches inTrees = new Searches();
    private final Searches amongTies = new Searches();
    private final Searches amongSeparators = new Searches();
    /** These two are in the order of {@link #inTrees}. */
    private final long[] cells = new long[CAPACITY];

    private final long[] probes = new long[CAPACITY];
    private int count;

    /** The numbers of the searches that are at one stage. */
    private static final class Searches {
        final int[] numbers = new int[CAPACITY];
        int count;

        void add(int search) {
            numbers[count++] = search;
        }

        void addIf(int search, boolean wanted) {
            numbers[count] = search;
            count += wanted ? 1 : 0;
        }

        /** Empties the list, so that it can be refilled from its start while it is read. Returns its old size. */
        int restart() {
            int old = count;
            count = 0;
            return old;
        }
    }

    TreePrefetcher(LeafHints hints) {
        this.hints = hints;
    }

    /** @param holder for an index entry, the row that has it now, or 0 */
    void add(MemoryTable ordered, RowKey key, long holder) {
        addGroup(ordered, key, 0);
        holders[count - 1] = holder;
    }

    /** @param node the leaf or tree that a hashed table has for the key's hash */
    void addGroup(MemoryTable table, RowKey key, long node) {
        if (count == CAPACITY) {
            run();
        }
        tables[count] = table;
        keys[count] = key;
        holders[count] = 0;
        places[count++] = node;
    }

    void run() {
        if (count == 0) {
            return;
        }
        for (int search = 0; search < count; search++) {
            begin(search);
        }
        for (int round = 0; round < MAX_ROUNDS && inTrees.count > 0; round++) {
            searchNodes();
        }
        while (amongTies.count > 0) {
            warmer.load();
            halveTies();
        }
        warmer.load();
        clear();
    }

    void clear() {
        Arrays.fill(keys, 0, count, null);
        amongTies.count = 0;
        amongSeparators.count = 0;
        inTrees.count = 0;
        count = 0;
    }

    private void begin(int search) {
        MemoryTable table = tables[search];
        if (table.retired) {
            return;
        }
        if (table.index == null) {
            places[search] = table.root;
            latches[search] = 0;
            inTrees.add(search);
            return;
        }
        int sizeClass = Block.sizeClass(places[search]);
        if (sizeClass == SizeClass.LEAF || sizeClass == SizeClass.INNER_NODE) {
            latches[search] = UNCHECKED;
            inTrees.add(search);
        } else if (SizeClass.isLeaf(sizeClass)) {
            long leaf = places[search];
            RowKey key = keys[search];
            int tag = TaggedAddress.tag(TreeNode.probe(leaf, key.array(), key.offset(), key.length()));
            latches[search] = UNCHECKED;
            queueRows(search, TreeNode.endOfTags(leaf, 0, TreeNode.count(leaf), tag - 1), tag);
        }
    }

    /** Takes every search through one node. Each step of the binary search is a loop of its own, so misses overlap. */
    private void searchNodes() {
        int[] numbers = inTrees.numbers;
        int size = inTrees.restart();
        for (int i = 0; i < size; i++) {
            cells[i] = Memory.getLong(places[numbers[i]]);
        }
        for (int i = 0; i < size; i++) {
            long node = places[numbers[i]];
            if (TreeNode.prefixLength(node) != TreeNode.fencedLength(node)) {
                warmer.add(Block.keyAddress(TreeNode.keyBlock(node, 0)) + TreeNode.fencedLength(node));
            }
        }
        warmer.load();
        int entered = 0;
        for (int i = 0; i < size; i++) {
            numbers[entered] = numbers[i];
            entered += enter(numbers[i], entered) ? 1 : 0;
        }
        advanceAll(entered, TreeNode.FIRST_STEP);
        for (int step = TreeNode.LATER_STEPS / 2; step > 0; step /= 2) {
            advanceAll(entered, step);
        }
        for (int i = 0; i < entered; i++) {
            leave(numbers[i], cells[i], probes[i]);
        }
        while (amongSeparators.count > 0) {
            halveSeparators();
        }
        for (int i = 0; i < inTrees.count; i++) {
            places[numbers[i]] = TreeNode.child(places[numbers[i]], lows[numbers[i]]);
        }
    }

    /** In an index with many rows for each value, most searches need a few whole separators, and each is a cache miss. */
    private void halveSeparators() {
        int[] numbers = amongSeparators.numbers;
        int size = amongSeparators.restart();
        for (int i = 0; i < size; i++) {
            cells[i] = TreeNode.separator(places[numbers[i]], middleOf(numbers[i]));
        }
        for (int i = 0; i < size; i++) {
            probes[i] = Memory.getLong(cells[i]) + Memory.getLong(cells[i] + SizeClass.LINE_BYTES / 2);
        }
        for (int i = 0; i < size; i++) {
            int search = numbers[i];
            RowKey key = keys[search];
            int middle = middleOf(search);
            // The side is as good as random, so this has no branch.
            int below = KeyOrder.compare(key.array(), key.offset(), key.length(), cells[i]) >> 31;
            highs[search] += (middle - highs[search]) & below;
            lows[search] += (middle + 1 - lows[search]) & ~below;
            amongSeparators.addIf(search, lows[search] < highs[search]);
        }
    }

    private int middleOf(int search) {
        return (lows[search] + highs[search]) >>> 1;
    }

    private boolean enter(int search, int position) {
        long node = places[search];
        long word = Latch.read(TreeNode.latch(node));
        int sizeClass = Block.sizeClass(node);
        if (sizeClass != SizeClass.INNER_NODE && sizeClass != SizeClass.LEAF) {
            return false;
        }
        long above = latches[search];
        boolean checked =
                above != UNCHECKED && !Latch.isChanging(word) && (above == 0 || Latch.isUnchanged(above, seen[search]));
        latches[search] = checked ? TreeNode.latch(node) : UNCHECKED;
        seen[search] = word;
        RowKey key = keys[search];
        long probe = TreeNode.probe(node, key.array(), key.offset(), key.length());
        probes[position] = sizeClass == SizeClass.LEAF ? probe & TreeNode.TAG_MASK : probe;
        cells[position] = TreeNode.entryCell(node, 0);
        return true;
    }

    private void advanceAll(int size, int step) {
        for (int i = 0; i < size; i++) {
            cells[i] = TreeNode.advance(cells[i], step, probes[i]);
        }
    }

    /** From an inner node, leaves the children that may have the key in {@link #lows} and {@link #highs}. */
    private void leave(int search, long cell, long probe) {
        long node = places[search];
        int lower = TreeNode.indexOfCell(node, cell);
        if (TreeNode.isInner(node)) {
            lows[search] = Math.min(lower, TreeNode.count(node));
            highs[search] = TreeNode.endOfTies(node, lows[search], probe);
            amongSeparators.addIf(search, lows[search] < highs[search]);
            inTrees.add(search);
            return;
        }
        // An insert or delete moves the later entries.
        warmer.addRange(cell, Math.max(1, TreeNode.count(node) + 1 - lower) * Long.BYTES);
        queueRows(search, lower, TaggedAddress.tag(probe));
    }

    /** Queues the rows of a leaf that, by their tags alone, may start with the key. */
    private void queueRows(int search, int first, int tag) {
        long leaf = places[search];
        RowKey key = keys[search];
        int highestTag = Math.max(tag, TreeNode.highestTag(leaf, key.array(), key.offset(), key.length()));
        lows[search] = first;
        highs[search] = TreeNode.endOfTags(leaf, first, TreeNode.count(leaf), highestTag);
        if (holders[search] != 0) {
            narrowToHolder(search);
        }
        queueTies(search);
    }

    /** An entry that lies in a known row is told by its address, so no other row need be loaded. */
    private void narrowToHolder(int search) {
        RowKey key = keys[search];
        long row = holders[search];
        int bytes = Block.bytes(row);
        for (int i = lows[search]; i < highs[search]; i++) {
            long entry = TreeNode.row(places[search], i);
            // Another thread may have freed the row, and used its block again.
            if (Long.compareUnsigned(entry - row, bytes) < 0
                    && KeyOrder.compare(key.array(), key.offset(), key.length(), entry) == 0) {
                lows[search] = i;
                highs[search] = i + 1;
            }
        }
    }

    private void queueTies(int search) {
        long leaf = places[search];
        int low = lows[search];
        int high = highs[search];
        if (high - low > MAX_ROWS_PER_KEY) {
            warmer.addBlock(TreeNode.row(leaf, (low + high) >>> 1));
            amongTies.add(search);
            return;
        }
        for (int i = low; i < high; i++) {
            warmer.addBlock(TreeNode.row(leaf, i));
        }
        if (latches[search] != UNCHECKED) {
            RowKey key = keys[search];
            hints.add(tables[search], key.array(), key.offset(), key.length(), leaf, low, high, seen[search]);
        }
    }

    private void halveTies() {
        for (int i = 0, size = amongTies.restart(); i < size; i++) {
            int search = amongTies.numbers[i];
            RowKey key = keys[search];
            int middle = middleOf(search);
            int order = KeyOrder.compare(key.array(), key.offset(), key.length(), TreeNode.row(places[search], middle));
            lows[search] = order < 0 ? lows[search] : middle + Integer.signum(order);
            highs[search] = order > 0 ? highs[search] : middle + 1 + Integer.signum(order);
            queueTies(search);
        }
    }
}
