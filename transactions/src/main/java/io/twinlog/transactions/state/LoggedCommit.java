package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A commit in the {@link ChangeLog}, without its rows. Those are kept apart for each table, as {@link TableWrites}.
 *
 * @param isExpiry whether its deletes are of rows whose time was up
 */
public record LoggedCommit(
        ChangePosition position, boolean isExpiry, @Nullable SchemaChange schemaChange, List<Part> parts) {
    private static final long ODD = 0x9E3779B97F4A7C15L;

    /** What it wrote to one table or index. The checksum is of the new rows. */
    public record Part(int tableId, int bytes, int checksum) {}

    public Version version() {
        return position.version();
    }

    /** Any other commit that begins an epoch, as after a fence, raises the schema's revision only to that epoch. */
    public boolean beginsEra() {
        return version().position() == 0
                && schemaChange instanceof SchemaChange.Edit change
                && change.edit().revision() > version().epoch();
    }

    /** The same commit, with the chain that it has after this position. */
    LoggedCommit linkedTo(ChangePosition previous) {
        ByteSink content = withChain(previous.chain()).write(new ByteSink());
        return withChain(previous.chain() * ODD + checksum(content.array(), 0, content.size()));
    }

    public boolean follows(ChangePosition previous) {
        return linkedTo(previous).position.equals(position);
    }

    private LoggedCommit withChain(long chain) {
        ChangePosition changed = new ChangePosition(version(), position.timeMillis(), position.expiryMillis(), chain);
        return new LoggedCommit(changed, isExpiry, schemaChange, parts);
    }

    public static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    ByteSink write(ByteSink out) {
        SchemaChange.write(schemaChange, position.write(out).writeBoolean(isExpiry));
        return out.writeList(
                parts,
                (part, to) ->
                        to.writeVarLong(part.tableId).writeVarLong(part.bytes).writeInt(part.checksum));
    }

    public static LoggedCommit read(ByteSource in) {
        return new LoggedCommit(
                ChangePosition.read(in),
                in.readBoolean(),
                SchemaChange.read(in),
                in.readList(from -> new Part(from.readVarInt(), from.readVarInt(), from.readInt())));
    }
}
