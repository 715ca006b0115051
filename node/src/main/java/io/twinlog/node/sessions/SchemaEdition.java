package io.twinlog.node.sessions;

import io.twinlog.protocol.Schema;

/** Orders the schemas that one process commits. A reset gives the schema a new history, even if it keeps its revision. */
record SchemaEdition(long revision, long epoch) {
    static final SchemaEdition NONE = of(Schema.EMPTY);

    static SchemaEdition of(Schema schema) {
        return new SchemaEdition(schema.revision(), schema.history().epoch());
    }

    boolean precedes(Schema schema) {
        return revision != schema.revision()
                ? revision < schema.revision()
                : epoch < schema.history().epoch();
    }
}
