package io.twinlog.protocol;

/**
 * An index of a live table. Its entries are the rows of a hidden table with this id.
 *
 * @param problem why the build failed; otherwise empty
 */
public record Index(int id, IndexDefinition definition, State state, String problem) {
    public enum State {
        /** Writers keep it up while older rows are added. Scans cannot use it yet. */
        BUILDING,
        READY,
        /** It has no entries and no effect. Drop it, or create it again. */
        FAILED
    }

    /** Such an index is hidden from callers, and has entries only for the rows that have a time to live. */
    public boolean isForExpiry() {
        return definition.name().equals(Table.TTL);
    }

    /** The problem may quote a row, so only a scan by the index tells it: that takes the right to read the table. */
    Index withoutRowData() {
        if (state != State.FAILED) {
            return this;
        }
        String example = definition.unique() ? "two rows share a value" : "an entry is too large";
        return new Index(
                id,
                definition,
                state,
                "a row could not be added, as when " + example + "; a scan by the index names the cause");
    }

    void write(ByteSink out) {
        definition.write(out.writeVarLong(id));
        out.writeByte(state.ordinal()).writeString(problem);
    }

    static Index read(ByteSource in) {
        return new Index(in.readVarInt(), IndexDefinition.read(in), in.readEnum(State.values()), in.readString());
    }
}
