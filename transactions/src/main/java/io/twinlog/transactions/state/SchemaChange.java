package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Version;
import org.jspecify.annotations.Nullable;

/** A change of the schema, as both logs hold it. */
public sealed interface SchemaChange {
    int NONE = 0;
    int WHOLE = 1;
    int EDIT = 2;

    /** The name of a table that it drops, for that table's watchers; otherwise empty. */
    String droppedTable();

    Schema applyTo(Schema before);

    /** The id of the draft that it gives its final name, or zero. */
    default int finishedDraft() {
        return this instanceof Edit change
                        && !change.droppedTable.isEmpty()
                        && !change.edit.tables().isEmpty()
                ? change.edit.tables().getFirst().id()
                : 0;
    }

    /** The same for a change that has its version, which the tables' identities note if there are any. */
    default Schema applyAt(Version version, Schema before) {
        Schema after = applyTo(before);
        boolean identified = before.identities().hasRevisions()
                || (this instanceof Edit change && !change.edit.identities().equals(Identities.NONE));
        return identified ? Identities.stamp(after, PastTables.superseded(before, after), version) : after;
    }

    /** All of the schema after the change. Only the disk logs of earlier releases hold this form. */
    record Whole(Schema schema, String droppedTable) implements SchemaChange {
        @Override
        public Schema applyTo(Schema before) {
            return schema;
        }
    }

    record Edit(SchemaEdit edit, String droppedTable) implements SchemaChange {
        @Override
        public Schema applyTo(Schema before) {
            return edit.applyTo(before);
        }
    }

    static void write(@Nullable SchemaChange change, ByteSink out) {
        switch (change) {
            case null -> out.writeByte(NONE);
            case Whole whole -> whole.schema.write(out.writeByte(WHOLE));
            case Edit edit -> edit.edit.write(out.writeByte(EDIT));
        }
        if (change != null) {
            out.writeString(change.droppedTable());
        }
    }

    static @Nullable SchemaChange read(ByteSource in) {
        int form = in.readByte();
        return switch (form) {
            case NONE -> null;
            case WHOLE -> new Whole(Schema.read(in), in.readString());
            case EDIT -> new Edit(SchemaEdit.read(in), in.readString());
            default -> throw new MalformedException("a change of the schema has the form " + form);
        };
    }
}
