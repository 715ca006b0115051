package io.twinlog.core.state;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import org.jspecify.annotations.Nullable;

/** Tells from the publishes alone whether the credentials have changed, so that a node knows it even if it cannot use its disk. */
public final class CredentialChanges {
    public static final String TABLE = "_credentials";

    private Schema knownSchema = Schema.EMPTY;
    private @Nullable Table table;
    private Object latest = new Object();
    private Runnable listener = () -> {};

    /** The listener runs at each change, before any caller can see a row that was written after it. */
    public void listen(Runnable newListener) {
        listener = newListener;
    }

    /** For the tables that replace these. */
    public void passListenerTo(CredentialChanges successor) {
        successor.listener = listener;
    }

    /** Stands for the last change. It equals no other, of this or any other copy of the tables. */
    public Object latest() {
        return latest;
    }

    @SuppressWarnings("ReferenceEquality") // A schema is never changed in place.
    void onSchema(Schema schema) {
        if (schema != knownSchema) {
            Table now = schema.find(TABLE).orElse(null);
            if (now != table) {
                onChange();
            }
            table = now;
            knownSchema = schema;
        }
    }

    void onWrites(ByteSource writes) {
        for (Writes write = new Writes(writes); table != null && write.next(); ) {
            if (write.tableId() == table.id()) {
                onChange();
                return;
            }
        }
    }

    void onChange() {
        latest = new Object();
        listener.run();
    }
}
