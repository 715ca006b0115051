package io.twinlog.client.internal;

import io.twinlog.protocol.Column;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Table;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Below feature level 5 a table has no revision. If no node gives a late answer's tables, all that is left is to compare the
 * schemas from before and after, and to refuse the later names if one of them may have moved.
 */
final class LateNameGuard {
    private LateNameGuard() {}

    /** @throws IllegalStateException if the rows must not be read by this table */
    static void check(Table table, Schema first, Schema last) {
        Table before = Objects.requireNonNullElseGet(first.withId(table.id()), table::asCreated);
        Set<String> names =
                table.definition().columns().stream().map(Column::name).collect(Collectors.toSet());
        int changed = 0;
        for (int slot = 0; slot < table.slotCount(); slot++) {
            String name = slot < before.slotCount() ? before.columnAt(slot).name() : "";
            String now = table.columnAt(slot).name();
            if (!name.equals(now) && !now.equals(Table.TTL)) {
                if (names.contains(name)) {
                    throw ColumnNames.unreadable(
                            "the name " + name + " passed to another column while the answer was lost");
                }
                changed += table.isDropped(slot) ? 0 : 1;
            }
        }
        // What an added column was first called is not known, so a later change may have passed that name on.
        if (changed > 1 && table.slotCount() > before.slotCount() && last.revision() - first.revision() > 1) {
            throw ColumnNames.unreadable("their columns changed more than once while the answer was lost");
        } else if (mayHaveChangedTwice(table.id(), first, last)) {
            throw ColumnNames.unreadable("a name may have passed to another column and back while the answer was lost");
        }
    }

    /** Each change is of one table, and takes one revision and one id. A new era skips both, and so hides their number. */
    private static boolean mayHaveChangedTwice(int id, Schema first, Schema last) {
        long changes = last.revision() - first.revision();
        if (changes < 2 || changes != last.nextId() - first.nextId()) {
            return false;
        }
        SchemaEdit edit = SchemaEdit.between(first, last);
        long ofOthers = Stream.concat(
                        edit.droppedIds().stream(), edit.tables().stream().map(Table::id))
                .filter(changed -> changed != id)
                .count();
        return changes - ofOthers - (first.withId(id) == null ? 1 : 0) >= 2;
    }
}
