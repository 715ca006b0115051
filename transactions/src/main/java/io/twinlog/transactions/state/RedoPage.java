package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A stretch of the {@link ChangeLog}, as a backup gets it.
 *
 * @param isGap the log no longer has what was asked for
 * @param through no commit up to this version is still to come
 * @param head the end of the node's log
 * @param expiryMillis the {@link ExpiryClock} had got at least this far when the page was read
 */
public record RedoPage(
        boolean isGap, Version through, ChangePosition head, long expiryMillis, List<RedoRecord> records) {
    /** Whether it comes directly after the position, in the same history. */
    public boolean continues(ChangePosition start) {
        ChangePosition position = start;
        for (RedoRecord record : records) {
            if (!record.commit().follows(position)) {
                return false;
            }
            position = record.commit().position();
        }
        return !isGap && (head.version().compareTo(through) > 0 || head.equals(position));
    }

    public byte[] encode() {
        int rowBytes = records.stream()
                .flatMap(record -> record.newRows().stream())
                .mapToInt(rows -> rows.length)
                .sum();

        ByteSink out = new ByteSink(rowBytes + rowBytes / 8).writeBoolean(isGap);
        through.write(out);
        return head.write(out)
                .writeVarLong(expiryMillis)
                .writeList(records, RedoRecord::write)
                // Release 0.7 reads no further.
                .writeList(records, (record, to) -> to.writeString(record.credential()))
                .toByteArray();
    }

    public static RedoPage decode(byte[] encoded) {
        ByteSource in = new ByteSource(encoded);
        return new RedoPage(
                in.readBoolean(), Version.read(in), ChangePosition.read(in), in.readVarLong(), readRecords(in));
    }

    private static List<RedoRecord> readRecords(ByteSource in) {
        List<RedoRecord> records = in.readList(RedoRecord::read);
        List<String> credentials = in.hasRemaining() ? in.readList(ByteSource::readString) : List.of();
        return credentials.size() != records.size()
                ? records
                : IntStream.range(0, records.size())
                        .mapToObj(i -> records.get(i).by(credentials.get(i)))
                        .toList();
    }
}
