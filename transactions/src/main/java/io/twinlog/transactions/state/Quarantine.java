package io.twinlog.transactions.state;

import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node neither reads nor writes, because its rows may be wrong. Each map gives the reasons.
 *
 * @param tables single tables and indexes
 * @param kinds all tables of a kind. That leaves out the leases, which would lapse meanwhile
 * @param distrustsOtherDisks whether another seat's disk rows may be wrong
 */
public record Quarantine(Map<TableRef, String> tables, Map<Storage, String> kinds, boolean distrustsOtherDisks) {
    public static final Quarantine NONE = new Quarantine(Map.of(), Map.of(), false);

    private static final int MOST_REASONS = 5;

    /** Throws a {@link io.twinlog.protocol.Failure} if the table is withheld. It runs for every row. */
    @SuppressWarnings("ReferenceEquality") // Only a short cut.
    public void check(TableRef table) {
        String reason = this == NONE ? null : reasonFor(table);
        if (reason != null) {
            throw ErrorCode.UNAVAILABLE.failure(reason);
        }
    }

    public boolean withholds(TableRef table) {
        return reasonFor(table) != null;
    }

    /** The stored schema is no table's row, and is what other nodes ask for to end a doubt about the one in use. */
    public boolean withholdsDiskRow(byte[] storeKey) {
        return storeKey[0] == StoreKeys.ROWS && withholds(new TableRef(DiskKeys.tableOf(storeKey), true));
    }

    private @Nullable String reasonFor(TableRef table) {
        if (tables.isEmpty() && kinds.isEmpty()) {
            return null;
        }
        String reason = tables.get(table);
        return reason != null || table.id() < Schema.FIRST_TABLE_ID ? reason : kinds.get(table.storage());
    }

    /** The first few reasons that concern these kinds of table, in one line; empty if there is none. */
    public String describe(Set<Storage> wanted) {
        return Stream.concat(
                        kinds.entrySet().stream().filter(kind -> wanted.contains(kind.getKey())),
                        tables.entrySet().stream()
                                .filter(table -> wanted.contains(table.getKey().storage())))
                .limit(MOST_REASONS)
                .map(Map.Entry::getValue)
                .collect(Collectors.joining("; "));
    }
}
