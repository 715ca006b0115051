package io.twinlog.core.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** The schema after a change. The name of a dropped table is kept for its watchers; otherwise it is empty. */
public record SchemaChange(Schema schema, String droppedTable) {
    static void write(@Nullable SchemaChange change, ByteSink out) {
        out.writeBoolean(change != null);
        if (change != null) {
            change.schema.write(out);
            out.writeString(change.droppedTable);
        }
    }

    static @Nullable SchemaChange read(ByteSource in) {
        return in.readBoolean() ? new SchemaChange(Schema.read(in), in.readString()) : null;
    }
}
