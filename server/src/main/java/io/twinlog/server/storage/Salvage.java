package io.twinlog.server.storage;

import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.state.Disputes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Finds, among a stopped node's present files and those that it set aside, the tables and the log that together reach
 * furthest. A node that gave up its disk and found nobody to copy from has its only data in the files set aside.
 *
 * <p>Tables count if every block of them can be read, even if their last writes are lost. A damaged log counts up to the
 * first entry that is needed and cannot be read, or is missing although later ones follow.
 */
final class Salvage implements AutoCloseable {
    /** @param whole whether it holds all that was synced, as far as opening and verifying it can tell */
    private record Candidate(Path path, RedoneRows rows, boolean whole) {}

    /**
     * The tables hold the entries up to {@code applied}, and the log continues them to {@code reach}.
     *
     * @param gap whether the log lacks the next entry, and has later ones
     */
    private record Pair(Candidate tables, Candidate log, long applied, long reach, boolean logWhole, boolean gap) {}

    private final long memoryBytes;
    private final StoreFolder tables;
    private final StoreFolder log;
    private final List<String> notes = new ArrayList<>();
    private final List<Path> unreadableLogs = new ArrayList<>();
    private final List<Database> opened = new ArrayList<>();

    private Salvage(Path data, long memoryBytes) {
        this.memoryBytes = memoryBytes;
        tables = new StoreFolder(data, StoreKind.TABLES, memoryBytes);
        log = new StoreFolder(data, StoreKind.LOG, memoryBytes);
    }

    /** Makes the best pair current, and marks all other files as never to be deleted. Returns notes for the operator. */
    static List<String> bringBackNewest(Path data, long memoryBytes, boolean acceptsDisputed, long epochAbove)
            throws IOException {
        Salvage salvage = new Salvage(data, memoryBytes);
        Pair best;
        Path bestLog;
        try (salvage) {
            best = salvage.bestPair().orElseThrow(() -> {
                salvage.notes.addFirst(data + " holds no data to start from, and is unchanged.");
                return new IOException(String.join(" ", salvage.notes));
            });
            if (best.gap()) {
                salvage.noteGap(best);
            }
            salvage.checkNoLogIsPassedOver(best);
            if (!acceptsDisputed) {
                checkIsUndisputed(best);
            }
            PairedTables paired = new PairedTables(best.tables().rows());
            paired.addUnapplied(best.log().rows(), best.applied(), best.reach());
            paired.check(epochAbove);
            bestLog = best.logWhole() ? best.log().path() : salvage.copyReadableLog(best);
        }
        if (!best.tables().whole()) {
            SyncMark.forget(best.tables().path());
        }
        salvage.use(salvage.tables, best.tables().path());
        salvage.use(salvage.log, bestLog);
        return salvage.notes;
    }

    /** Alone, they would pass every comparison. */
    private static void checkIsUndisputed(Pair pair) throws IOException {
        RedoneRows tables = pair.tables().rows();
        RedoneRows log = pair.log().rows();
        boolean isOutvoted = tables.get(RestoreMark.tablesVerdictKey()).isPresent()
                || RestoreMark.condemns(log.get(RestoreMark.logVerdictKey()), log.get(RestoreMark.identityKey()));
        boolean isDisputed = tables.get(Disputes.KEY)
                .filter(stored ->
                        !Disputes.read(new ByteSource(stored)).onDisk().all().isEmpty())
                .isPresent();
        if (isOutvoted || isDisputed) {
            throw new IOException(
                    "%s %s, so some of its rows %s wrong. Nothing was changed. Use another disk, or add --accept-disputed-rows"
                            .formatted(
                                    pair.tables().path(),
                                    isOutvoted ? "was outvoted by a majority" : "differed from another seat's tables",
                                    isOutvoted ? "are" : "may be"));
        }
    }

    private void noteGap(Pair pair) {
        notes.add(pair.log().path() + " lacks entry " + (pair.reach() + 1) + ", so its later entries cannot be used.");
        unreadableLogs.add(pair.log().path());
    }

    /** The tables are flushed seldom, so a log that cannot be opened may hold most of the data. Only an operator gives it up. */
    private void checkNoLogIsPassedOver(Pair best) throws IOException {
        if (!unreadableLogs.isEmpty() && best.reach() == best.applied()) {
            throw new IOException(String.join(" ", notes) + " The tables alone reach only to entry " + best.applied()
                    + ", and nothing was changed. To give up all later commits, move "
                    + unreadableLogs.stream().map(Path::toString).collect(Collectors.joining(" and "))
                    + " out of the data folder, and run this again.");
        }
    }

    private Optional<Pair> bestPair() throws IOException {
        List<Candidate> logs = candidates(log, StoreKind.LOG);
        Pair best = null;
        for (Candidate someTables : candidates(tables, StoreKind.TABLES)) {
            for (Candidate someLog : logs) {
                Pair pair = pair(someTables, someLog);
                if (pair.reach() > (best == null ? 0 : best.reach())) {
                    best = pair;
                }
            }
        }
        return Optional.ofNullable(best);
    }

    /** The present database comes first, so that it wins a tie. An empty one stands in if none can be read. */
    private List<Candidate> candidates(StoreFolder folder, StoreKind kind) throws IOException {
        folder.clean();
        folder.finishSwap();
        List<Path> paths = new ArrayList<>(Folders.exists(folder.current()) ? List.of(folder.current()) : List.of());
        paths.addAll(folder.listSetAside());
        paths.add(folder.newEmpty());
        List<Candidate> found = new ArrayList<>();
        for (Path path : paths) {
            try {
                found.add(inspect(path, folder, kind));
            } catch (IOException unreadable) {
                notes.add(path + " cannot be read: " + unreadable.getMessage() + ".");
                if (kind == StoreKind.LOG) {
                    unreadableLogs.add(path);
                }
            }
        }
        return found;
    }

    private Candidate inspect(Path path, StoreFolder folder, StoreKind kind) throws IOException {
        try {
            opened.add(Database.openToRead(path, kind, memoryBytes));
            opened.getLast().verify();
            if (kind == StoreKind.LOG) {
                // Verifying skips the files that hold a log's values.
                RedoneRows rows = new RedoneRows(opened.getLast());
                var _ = headOf(rows);
                LargeValues.check(path, rows.scan(LargeValues.LIST_START, LargeValues.LIST_END, Integer.MAX_VALUE));
            }
            return new Candidate(path, new RedoneRows(opened.getLast()), true);
        } catch (DamageException damage) {
            Database remains =
                    Database.openRemains(LogRecords.standInFor(path, folder.newScratch()), kind, memoryBytes);
            opened.add(remains);
            if (kind == StoreKind.TABLES) {
                remains.verify();
            } else {
                var _ = headOf(new RedoneRows(remains));
            }
            notes.add(path + " is damaged, and what is left of it can be used: " + damage.getMessage() + ".");
            return new Candidate(path, new RedoneRows(remains), false);
        }
    }

    private static Pair pair(Candidate tables, Candidate log) throws IOException {
        long applied = tables.rows()
                .get(RestoreMark.appliedKey())
                .map(RestoreMark::appliedIndex)
                .orElse(0L);
        long reach = applied;
        try {
            // A node reads this entry too, to see that the log continues its tables.
            var _ = log.rows().get(RestoreMark.entryKey(applied));
            while (log.rows().get(RestoreMark.entryKey(reach + 1)).isPresent()) {
                reach++;
            }
            boolean gap = !log.rows()
                    .scan(RestoreMark.entryKey(reach + 1), RestoreMark.entryKey(Long.MAX_VALUE), 1)
                    .isEmpty();
            return new Pair(tables, log, applied, reach, log.whole() && !gap, gap);
        } catch (DamageException damage) {
            return new Pair(tables, log, applied, reach, false, false);
        }
    }

    /** The damaged log stays as it is. */
    private Path copyReadableLog(Pair pair) throws IOException {
        Path path = log.newEmpty();
        try (Database copy = Database.open(path, StoreKind.LOG, memoryBytes)) {
            for (long index = pair.applied(); pair.reach() > pair.applied() && index <= pair.reach(); index++) {
                byte[] key = RestoreMark.entryKey(index);
                Optional<byte[]> entry = pair.log().rows().get(key);
                if (entry.isPresent()) {
                    copy.write(List.of(new WriteBatch().put(key, entry.get())), false);
                }
            }
            WriteBatch head = new WriteBatch();
            headOf(pair.log().rows()).forEach(row -> head.put(row.key(), row.value()));
            copy.write(List.of(head), true);
        }
        notes.add("The log in " + pair.log().path() + " can be read up to entry " + pair.reach() + ".");
        return path;
    }

    /** What a log holds before its entries, such as the node's identity. */
    private static List<StoredRow> headOf(RedoneRows log) throws IOException {
        return log.scan(new byte[0], RestoreMark.entryKey(0), Integer.MAX_VALUE);
    }

    private void use(StoreFolder folder, Path database) throws IOException {
        folder.keepSetAside();
        if (folder.listSetAside().contains(database)) {
            notes.add("Brought back " + database + ", which reaches further than the files that were in use.");
        }
        if (!database.equals(folder.current())) {
            folder.bringBack(database);
        }
    }

    @Override
    public void close() throws IOException {
        for (Database database : opened) {
            database.close();
        }
    }
}
