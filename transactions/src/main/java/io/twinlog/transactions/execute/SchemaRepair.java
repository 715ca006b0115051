package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.TableRef;
import java.util.List;

/** Replaces a wrong schema by the right one of the same revision. It is an ordinary edit, so clients and watches follow. */
public record SchemaRepair(Schema right) implements Operation {
    @Override
    public void run(Workspace workspace, ByteSink result) {
        LockingWorkspace locking = workspace.withLocks();
        locking.lockTable(TableRef.CATALOG, true);
        Schema wrong = workspace.schema();
        if (wrong.revision() != right.revision()) {
            return;
        }
        List<TableRef> inUse = TableRef.allOf(wrong);
        inUse.forEach(table -> locking.lockTable(table, true));
        SchemaEdit difference = SchemaEdit.between(wrong, right);
        SchemaEdit edit = new SchemaEdit(
                wrong.revision(),
                wrong.revision() + 1,
                Math.max(wrong.nextId(), right.nextId()),
                difference.droppedIds(),
                difference.tables().stream()
                        .map(table -> withUnkeptIndexesRebuilt(table, inUse).shared())
                        .toList());
        locking.changeSchema(new SchemaChange.Edit(edit, ""));
    }

    /** No write has kept up an index whose id the wrong schema lacks. */
    private static Table withUnkeptIndexesRebuilt(Table table, List<TableRef> inUse) {
        return table.withIndexes(table.indexes().stream()
                .map(index -> inUse.contains(TableRef.of(table, index))
                        ? index
                        : new Index(index.id(), index.definition(), Index.State.BUILDING, ""))
                .toList());
    }
}
