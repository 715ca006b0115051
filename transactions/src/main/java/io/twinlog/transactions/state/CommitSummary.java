package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;

/**
 * What the audit trail tells of a commit. A standby makes several of the primary's as one, so it keeps these beside the rows. They
 * last as long as its change log.
 */
public record CommitSummary(Version version, long timeMillis, String credential, boolean isExpiry, List<Part> parts) {
    private static final int MOST_KEYS = 10;
    private static final int MOST_KEY_BYTES = 256 << 10;

    /** @param keys the first few */
    public record Part(int tableId, long puts, long deletes, List<byte[]> keys) {}

    /** It leaves out the store's own unnamed tables. */
    public static CommitSummary of(RedoRecord record) {
        LoggedCommit commit = record.commit();
        List<Part> parts = new ArrayList<>();
        int keyBytes = 0;
        for (int i = 0; i < commit.parts().size(); i++) {
            int tableId = commit.parts().get(i).tableId();
            if (tableId >= Schema.FIRST_TABLE_ID) {
                parts.add(partOf(tableId, new ByteSource(record.newRows().get(i)), keyBytes < MOST_KEY_BYTES));
                keyBytes += parts.getLast().keys.stream()
                        .mapToInt(key -> key.length)
                        .sum();
            }
        }
        return new CommitSummary(
                commit.version(), commit.position().timeMillis(), record.credential(), commit.isExpiry(), parts);
    }

    private static Part partOf(int tableId, ByteSource rows, boolean keepsKeys) {
        List<byte[]> keys = new ArrayList<>();
        long puts = 0;
        long deletes = 0;
        while (rows.hasRemaining()) {
            byte[] key = rows.readBytes();
            int length = rows.readVarInt() - 1;
            rows.skip(Math.max(0, length));
            puts += length < 0 ? 0 : 1;
            deletes += length < 0 ? 1 : 0;
            if (keepsKeys && keys.size() < MOST_KEYS) {
                keys.add(key);
            }
        }
        return new Part(tableId, puts, deletes, keys);
    }

    public void write(ByteSink out) {
        version.write(out);
        out.writeVarLong(timeMillis).writeString(credential).writeBoolean(isExpiry);
        out.writeList(
                parts,
                (part, to) -> to.writeVarLong(part.tableId)
                        .writeVarLong(part.puts)
                        .writeVarLong(part.deletes)
                        .writeList(part.keys, (key, sink) -> sink.writeBytes(key)));
    }

    /** For a row of {@link TableRef#COPIED}. */
    public static List<CommitSummary> allIn(byte[] row) {
        List<CommitSummary> all = new ArrayList<>();
        for (ByteSource in = new ByteSource(row); in.hasRemaining(); ) {
            all.add(new CommitSummary(
                    Version.read(in),
                    in.readVarLong(),
                    in.readString(),
                    in.readBoolean(),
                    in.readList(from -> new Part(
                            from.readVarInt(),
                            from.readVarLong(),
                            from.readVarLong(),
                            from.readList(ByteSource::readBytes)))));
        }
        return all;
    }
}
