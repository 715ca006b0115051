package io.twinlog.node.integrity;

import io.twinlog.node.replica.Engine;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.Schema;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.StoredSchema;
import io.twinlog.transactions.state.TableRef;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Compares the schema in use with this seat's stored one. A reset gives one seat's schema to every node, so either may be wrong,
 * and a full comparison must say which. If it is the one in use, the lock manager replaces it.
 */
final class SchemaCheck {
    private static final Logger LOG = NodeLog.of(SchemaCheck.class);

    private final Engine engine;
    private final DiskState disk;
    private Schema stored = Schema.EMPTY;
    private Schema inUse = Schema.EMPTY;
    private boolean differs;

    /** What this disk held at the last comparison that did not outvote it. */
    private @Nullable Schema compared;

    SchemaCheck(Engine engine, DiskState disk) {
        this.engine = engine;
        this.disk = disk;
    }

    /** A schema is large and seldom replaced, so only new objects are compared. */
    @SuppressWarnings("ReferenceEquality")
    void poll() {
        Schema published = engine.memory().committed().schema();
        if (published != inUse || disk.schema() != stored) {
            inUse = published;
            stored = disk.schema();
            boolean before = differs;
            differs = StoredSchema.differ(stored, inUse);
            engine.memory().noteOwnDisk(differs);
            if (differs && !before) {
                LOG.error("This node's stored schema differs from the one in use, so the seats are compared");
            }
        }
    }

    boolean differs() {
        return differs;
    }

    /** The lock manager also asks for a seat that differs, since one of release 0.7 does not check itself. */
    boolean wantsComparison() {
        return (differs || engine.isSchemaContested()) && (compared == null || compared.revision() != inUse.revision());
    }

    /** @param found null if the disk has been replaced since, or its schema could not be read */
    void onCompared(@Nullable Schema found) {
        compared = found;
    }

    /** Only the lock manager may call this. */
    void repair() {
        Schema right = compared;
        if (differs
                && right != null
                && StoredSchema.differ(right, inUse)
                && !engine.memory().tables().quarantine().withholds(TableRef.CATALOG)) {
            LOG.warn("The schema in use came from a wrong disk, and is replaced by the stored one");
            // If that fails, another comparison leads to another try.
            compared = null;
            engine.inspect().repairSchema(right);
        }
    }
}
