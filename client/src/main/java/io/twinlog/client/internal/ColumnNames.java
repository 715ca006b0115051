package io.twinlog.client.internal;

import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stored rows hold no names of columns, and a name can pass from one column to another. So each answer keeps its own. */
public final class ColumnNames {
    /**
     * Belongs to an answer that may be older than the schema which came with it.
     *
     * @param past the tables that a node has given as they were at that version
     */
    private record Late(Version version, Schema past) {}

    private final KnownTables history;
    private final Schema schema;
    private final Schema served;
    private final @Nullable Late late;

    ColumnNames(KnownTables history, Schema schema, Schema served) {
        this(history, schema, served, null);
    }

    private ColumnNames(KnownTables history, Schema schema, Schema served, @Nullable Late late) {
        this.history = history;
        this.schema = schema;
        this.served = served;
        this.late = late;
    }

    ColumnNames ofLateAnswer(Version version) {
        return new ColumnNames(history, schema, served, new Late(version, Schema.EMPTY));
    }

    /** Takes tables that are {@linkplain #isInDoubt(int) in doubt}, as a node says that they were at the answer's version. */
    public ColumnNames withPast(Schema more) {
        if (late == null) {
            return this;
        }
        Schema past = Schema.ofOnly(Stream.concat(late.past.tables().stream(), more.tables().stream())
                .toList());
        return new ColumnNames(history, schema, served, new Late(late.version, past));
    }

    /** The names of another schema of the same history. */
    public ColumnNames under(Schema other) {
        return new ColumnNames(history, other, other);
    }

    /** The newest that are known in the same history. It is the same object until there are newer ones. */
    public ColumnNames newest() {
        return history.newest();
    }

    public Schema schema() {
        return schema;
    }

    public Schema schemaAsServed() {
        return served;
    }

    /** See {@link io.twinlog.protocol.TableIdentity#madeIn}. */
    public long madeIn(int id) {
        return served.identities().of(id).madeIn();
    }

    /** Whether the schema changed while the answer was lost. */
    public boolean isLate() {
        return late != null;
    }

    /** Whether only a node can tell how this table was at the answer's version. */
    public boolean isInDoubt(int id) {
        return late != null
                && late.past.withId(id) == null
                && !served.identities().isUnchangedSince(id, late.version);
    }

    /** The table as the node that answered had it. After a stale read, that may be older than the names. */
    public Table tableAsServed(int id) {
        Table table = late == null ? served.withId(id) : null;
        return table != null ? table : table(id);
    }

    /** @throws IllegalStateException if the client cannot know its columns */
    public Table table(int id) {
        if (late == null) {
            return lastKnown(id);
        } else if (!isInDoubt(id)) {
            return Objects.requireNonNullElseGet(late.past.withId(id), () -> lastKnown(id));
        }
        throw unreadable("their table (id " + id
                + ") was changed or dropped while the answer was lost, and no node has told how it was");
    }

    private Table lastKnown(int id) {
        Table table = schema.withId(id);
        table = table != null ? table : served.withId(id);
        table = table != null ? table : history.dropped(id);
        if (table == null) {
            throw unreadable("their table (id " + id + ") was made and dropped while this client was out of touch");
        }
        return table;
    }

    static IllegalStateException unreadable(String why) {
        return new IllegalStateException("the call succeeded, but its rows cannot be read: " + why);
    }
}
