package io.twinlog.protocol;

import java.util.List;

/** A secondary index as its creator gave it. Rows with a null in an indexed column never break uniqueness. */
public record IndexDefinition(String name, List<String> columns, boolean unique) {
    public IndexDefinition {
        columns = List.copyOf(columns);
    }

    public void validate(TableDefinition table) {
        TableDefinition.validateName("index", name);
        table.validateKey("index " + name, columns);
    }

    public void write(ByteSink out) {
        out.writeString(name)
                .writeList(columns, (column, to) -> to.writeString(column))
                .writeBoolean(unique);
    }

    public static IndexDefinition read(ByteSource in) {
        return new IndexDefinition(in.readString(), in.readList(ByteSource::readString), in.readBoolean());
    }
}
