package io.twinlog.node.replica;

import io.twinlog.node.activity.ClientId;
import io.twinlog.node.leader.EngineContext;
import io.twinlog.node.leader.LockManager;
import io.twinlog.node.leader.TimeKeeper;
import io.twinlog.node.watches.WatchService;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.admission.HeapBudget;
import io.twinlog.transactions.execute.LeaseRow;
import io.twinlog.transactions.execute.NoteDelivery;
import io.twinlog.transactions.execute.SchemaRepair;
import io.twinlog.transactions.execute.ValueText;
import io.twinlog.transactions.locks.ListedLock;
import io.twinlog.transactions.locks.Lock;
import io.twinlog.transactions.locks.Origin;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.MemoryTables;
import io.twinlog.transactions.state.TableRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What an operator can see of the engine. It holds for the moment at which it is made. */
public final class EngineInspector {
    private final EngineContext context;
    private final MemoryState memory;
    private final @Nullable LockManager manager;

    EngineInspector(EngineContext context, Role role) {
        this.context = context;
        this.memory = context.memory();
        this.manager = role instanceof Role.Leading leading ? leading.manager() : null;
    }

    EngineStatus status(
            int connections, WatchService watches, int waitingOnWorkers, HeapBudget budget, long tableLimitBytes) {
        MemoryTables tables = memory.tables();
        Map<String, Long> rows = new TreeMap<>();
        Map<String, Long> bytes = new TreeMap<>();
        for (Table table : memory.committed().schema().tables()) {
            if (!TableRef.of(table).onDisk()) {
                rows.put(table.name(), tables.table(table.id()).rowCount());
                bytes.put(
                        table.name(),
                        TableRef.allOf(Schema.ofOnly(List.of(table))).stream()
                                .mapToLong(part -> tables.table(part.id()).usedBytes())
                                .sum());
            }
        }
        return new EngineStatus(
                manager != null,
                memory.registration(),
                memory.registeredNode(),
                new Version(memory.epoch(), memory.committed().position()),
                tables.store().usedBytes(),
                tables.store().reservedBytes(),
                tableLimitBytes,
                context.diskRows().cacheBytes(),
                context.diskRows().misses(),
                rows,
                bytes,
                connections,
                memory.outcomes().sessionCount(),
                manager == null ? 0 : manager.locks().count(),
                waitingOnWorkers,
                tables.table(TableRef.LEASES.id()).rowCount(),
                watches.count(),
                watches.historyBytes(),
                budget.use(),
                context.counters().totals());
    }

    /** Whether disk rows stay past their deadlines until {@link #confirmClock}. */
    public boolean clockUnconfirmed() {
        return TimeKeeper.awaitsConfirmation(context);
    }

    /** See {@link TimeKeeper#confirm}. False unless this node is the lock manager. */
    public boolean confirmClock() {
        return manager != null && manager.time().confirm();
    }

    /** See {@link SchemaRepair}. Does nothing unless this node is the lock manager. */
    public void repairSchema(Schema right) {
        if (manager != null) {
            manager.runOwn(new SchemaRepair(right));
        }
    }

    /** Does nothing unless this node is the lock manager. */
    public void commitNotes(List<AuditNote> notes, Consumer<Boolean> done) {
        if (manager == null) {
            done.accept(false);
        } else {
            manager.runOwn(new NoteDelivery(notes), done);
        }
    }

    /** Empty unless this node is the lock manager. */
    public List<EngineStatus.LockView> locks(int limit) {
        Map<Integer, String> names =
                new HashMap<>(Map.of(TableRef.LEASES.id(), "(leases)", TableRef.CATALOG.id(), "(schema)"));
        Set<Integer> indexes = new HashSet<>();
        for (Table table : memory.schema().tables()) {
            names.put(table.id(), table.name());
            table.indexes().forEach(index -> indexes.add(index.id()));
            table.indexes()
                    .forEach(index -> names.put(
                            index.id(), table.name() + " (" + index.definition().name() + ")"));
        }
        List<ListedLock> locks = manager == null ? List.of() : manager.locks().list(limit);
        return locks.stream()
                .map(listed -> view(listed.lock(), listed.waiters(), names, indexes))
                .toList();
    }

    /** An index's entries are values of rows, so its locks have no key. */
    private EngineStatus.LockView view(Lock lock, int waiters, Map<Integer, String> names, Set<Integer> indexes) {
        Origin owner = lock.owner().origin();
        String table = names.getOrDefault(lock.tableId(), "");
        return new EngineStatus.LockView(
                lock.owner().serial(),
                table,
                table.isEmpty() || indexes.contains(lock.tableId())
                        ? ""
                        : ValueText.ofKey(table, lock.span().from()),
                !lock.span().isPrefix(),
                lock.exclusive(),
                lock.granted(),
                lock.owner().isCommitting(),
                waiters,
                owner.credential(),
                ClientId.format(context.logs().name(), owner.connection()),
                owner.address(),
                TimeUnit.NANOSECONDS.toMillis(
                        context.clock().nowNanos() - lock.owner().beganNanos()));
    }

    /** How often the loop has stopped the workers. */
    public long timesStopped() {
        return context.safepoint().timesStopped();
    }

    public List<EngineStatus.LeaseView> leases(int limit) {
        return LeaseRow.all(memory).stream()
                .limit(limit)
                .map(lease -> new EngineStatus.LeaseView(
                        new Version(memory.epoch(), lease.number()).toString(),
                        lease.ttlMs(),
                        manager == null ? 0 : manager.remainingMs(lease),
                        lease.closed(),
                        lease.principal()))
                .toList();
    }
}
