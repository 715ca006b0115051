package io.twinlog.server.storage;

import io.twinlog.core.cluster.disk.RestoreMark;
import io.twinlog.core.port.Store.Page;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds, among a stopped node's present files and those that it set aside, the tables and the log that together reach
 * furthest. A node that gave up its disk and found nobody to copy from has its only data in the files set aside.
 */
final class Salvage {
    private static final int PAGE_ROWS = 10_000;
    private static final int PAGE_BYTES = 4 << 20;

    private record Candidate(Path path, Database database) {}

    private final List<String> notes = new ArrayList<>();
    private final List<Database> opened = new ArrayList<>();

    private Salvage() {}

    /** Makes the best pair current, and marks all other files as never to be deleted. Returns notes for the operator. */
    static List<String> bringBackNewest(Path data, long memoryBytes) throws IOException {
        Salvage salvage = new Salvage();
        StoreFolder tables = new StoreFolder(data, StoreKind.TABLES, memoryBytes);
        StoreFolder log = new StoreFolder(data, StoreKind.LOG, memoryBytes);
        Path bestTables = tables.current();
        Path bestLog = log.current();
        long bestReach = 0;
        try {
            List<Candidate> logs = salvage.candidates(log);
            for (Candidate someTables : salvage.candidates(tables)) {
                for (Candidate someLog : logs) {
                    long reach = reach(someTables.database(), someLog.database());
                    if (reach > bestReach) {
                        bestReach = reach;
                        bestTables = someTables.path();
                        bestLog = someLog.path();
                    }
                }
            }
        } finally {
            for (Database database : salvage.opened) {
                database.close();
            }
        }
        if (bestReach == 0) {
            salvage.notes.addFirst(data + " holds no data to start from, and is unchanged.");
            throw new IOException(String.join(" ", salvage.notes));
        }
        salvage.use(tables, bestTables);
        salvage.use(log, bestLog);
        return salvage.notes;
    }

    /** The present database comes first, so that it wins a tie. */
    private List<Candidate> candidates(StoreFolder folder) throws IOException {
        folder.clean();
        opened.add(folder.open());
        List<Candidate> found = new ArrayList<>(List.of(new Candidate(folder.current(), opened.getLast())));
        for (Path path : folder.listSetAside()) {
            try {
                opened.add(folder.openSetAside(path));
                opened.getLast().verify();
                found.add(new Candidate(path, opened.getLast()));
            } catch (IOException unreadable) {
                notes.add(path + " cannot be read: " + unreadable.getMessage() + ".");
            }
        }
        return found;
    }

    /** The last entry that the tables hold, or that the log continues them to. */
    private static long reach(Database tables, Database log) throws IOException {
        Optional<byte[]> applied =
                tables.get(List.of(RestoreMark.appliedKey()), Long.MAX_VALUE).getFirst();
        long reach = applied.map(RestoreMark::appliedIndex).orElse(0L);
        while (true) {
            if (log.get(List.of(RestoreMark.entryKey(reach + 1)), Long.MAX_VALUE)
                    .getFirst()
                    .isEmpty()) {
                return reach;
            }
            Page page = log.scan(
                    RestoreMark.entryKey(reach + 1), RestoreMark.entryKey(Long.MAX_VALUE), PAGE_ROWS, PAGE_BYTES, null);
            reach += page.rows().size();
        }
    }

    private void use(StoreFolder folder, Path database) throws IOException {
        folder.keepSetAside();
        if (!database.equals(folder.current())) {
            folder.bringBack(database);
            notes.add("Brought back " + database + ", which reaches further than the files that were in use.");
        }
    }
}
