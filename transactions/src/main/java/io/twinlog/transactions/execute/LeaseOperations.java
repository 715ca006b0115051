package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.locks.LockTable;
import io.twinlog.transactions.locks.Span;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The life of a lease: granted, checked at each renewal, closed, emptied of its rows, removed. */
public final class LeaseOperations {
    private LeaseOperations() {}

    /** @param takePlace throws a {@link Failure} if the credential may have no more leases */
    public static Operation grant(int ttlMs, String principal, Consumer<String> takePlace) {
        return (workspace, _) -> {
            if (ttlMs < Limits.LEASE_MIN_TTL_MS || ttlMs > Limits.LEASE_MAX_TTL_MS) {
                throw ErrorCode.BAD_REQUEST.failure("ttlMs is " + ttlMs + "; it must be from " + Limits.LEASE_MIN_TTL_MS
                        + " to " + Limits.LEASE_MAX_TTL_MS);
            }
            takePlace.accept(principal);
            // A memory commit takes its position in the same step as its last run.
            put(workspace, new LeaseRow(workspace.state.position() + 1, false, ttlMs, principal));
        };
    }

    public static Operation renew(LeaseId id, String principal, Consumer<LeaseRow> renewed) {
        return (workspace, result) -> {
            LeaseRow lease = LeaseRow.open(workspace, id.granted(), false).ownedBy(principal);
            renewed.accept(lease);
            result.writeVarLong(lease.ttlMs());
        };
    }

    /** @param principal null if the caller may end any lease */
    public static Operation close(LeaseId id, @Nullable String principal) {
        return (workspace, _) -> {
            LeaseRow lease = LeaseRow.open(workspace, id.granted(), true);
            lease.ownedBy(principal == null ? lease.principal() : principal);
            put(workspace, new LeaseRow(lease.number(), true, lease.ttlMs(), lease.principal()));
        };
    }

    /** What a close must hold if others have locks on the lease. */
    public static LockTable.Need lockToClose(long number) {
        return new LockTable.Need(TableRef.LEASES.id(), Span.prefix(LeaseRow.key(number)), true);
    }

    public record LeasedRow(long lease, Table table, RowKey key) {}

    /**
     * Deletes those of these rows that still belong to their closed leases: a reconnect may have taken some over.
     *
     * @param justListed nothing has been written since, so they need not be read first
     * @param locked gets the rows that were passed over for their locks; null to wait for those instead
     */
    public static Operation deleteRows(List<LeasedRow> rows, boolean justListed, @Nullable List<LeasedRow> locked) {
        Map<Integer, List<LeasedRow>> byTable = rows.stream().collect(Collectors.groupingBy(row -> row.table.id()));
        return (workspace, _) -> {
            if (locked != null) {
                locked.clear();
            }
            byTable.values().forEach(ofTable -> deleteRows(workspace, ofTable, justListed, locked));
        };
    }

    private static void deleteRows(
            Workspace workspace, List<LeasedRow> ofTable, boolean justListed, @Nullable List<LeasedRow> locked) {
        Table found = ofTable.getFirst().table;
        Table table = workspace.schema().find(found.name()).orElse(null);
        if (table == null || table.id() != found.id()) {
            return;
        }
        TableRef rows = TableRef.of(table);
        IndexMaintainer indexes = new IndexMaintainer(table);
        ofTable.forEach(row -> workspace.access.willWrite(
                workspace.tables.table(rows.id()), row.key, row.key.array(), 0, Writes.NONE));
        workspace.access.prefetch();
        ByteSink value = workspace.foundRow;
        for (LeasedRow row : ofTable) {
            RowKey key = row.key;
            if (WritingWorkspace.hasWrittenABatch(workspace)) {
                return;
            } else if (locked != null
                    && workspace instanceof DirectWorkspace direct
                    && (direct.seemsLocked(rows, key.array(), key.length()) || indexes.seemsLocked(direct, key))) {
                locked.add(row);
                continue;
            }
            if (justListed || isUnder(row.lease, workspace, rows, key)) {
                value.clear();
                int length = workspace.write(rows, key, null, indexes.isEmpty() ? null : value);
                indexes.update(workspace, key, value.array(), 0, length, null);
            }
        }
    }

    private static boolean isUnder(long lease, Workspace workspace, TableRef rows, RowKey key) {
        ByteSink value = workspace.foundRow;
        value.clear();
        return workspace.get(rows, key, true, value) != Writes.NONE
                && new ByteSource(value.array()).readVarLong() == lease;
    }

    public static Operation remove(List<Long> numbers) {
        return (workspace, _) ->
                numbers.forEach(number -> workspace.overwrite(TableRef.LEASES, LeaseRow.key(number), null));
    }

    private static void put(Workspace workspace, LeaseRow lease) {
        workspace.overwrite(TableRef.LEASES, LeaseRow.key(lease.number()), lease.value());
    }
}
