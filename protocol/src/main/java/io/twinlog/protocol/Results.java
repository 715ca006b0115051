package io.twinlog.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoding of a program's {@link StepResult}s, which the server writes straight from stored bytes. */
public final class Results {
    private static final int NO_ROW = 0;
    private static final int ROW = 1;
    private static final int ROWS = 2;
    private static final int COUNT = 3;
    private static final int TALLY = 4;
    private static final int CHOSEN_COLUMNS = 5;

    /** After a page's rows, in place of the flag that there are more. */
    private static final int MORE_AFTER_POSITION = 2;

    private Results() {}

    public static void writeNoRow(ByteSink out, int step, int tableId) {
        out.writeVarLong(step).writeByte(NO_ROW).writeVarLong(tableId);
    }

    /** The row's key and then its value must follow, each with its length. */
    public static ByteSink beginRow(ByteSink out, int step, int tableId) {
        return out.writeVarLong(step).writeByte(ROW).writeVarLong(tableId);
    }

    public static void writeRows(ByteSink out, int step, int tableId, List<StoredRow> rows, boolean more) {
        writeRows(out, step, tableId, rows, more, null);
    }

    private static void writeRows(
            ByteSink out, int step, int tableId, List<StoredRow> rows, boolean more, @Nullable BitSet chosen) {
        int rowsAt = beginRows(out, step, tableId, chosen);
        rows.forEach(row -> out.writeBytes(row.key()).writeBytes(row.value()));
        endRows(out, rowsAt, rows.size(), more);
    }

    /** Returns where the rows start. Each key and value must follow with its length, and then {@link #endRows}. */
    public static int beginRows(ByteSink out, int step, int tableId, @Nullable BitSet chosen) {
        out.writeVarLong(step).writeByte(chosen == null ? ROWS : CHOSEN_COLUMNS);
        if (chosen != null) {
            out.writeBytes(chosen.toByteArray());
        }
        return out.writeVarLong(tableId).writeByte(0).size();
    }

    /** Puts the count before the rows, which must make way if it needs more than one byte. */
    public static void endRows(ByteSink out, int rowsAt, int count, boolean more) {
        if (count <= Byte.MAX_VALUE) {
            out.array()[rowsAt - 1] = (byte) count;
        } else {
            ByteSink encoded = new ByteSink(16).writeVarLong(count);
            int rowsEnd = out.reserve(encoded.size() - 1);
            System.arraycopy(out.array(), rowsAt, out.array(), rowsAt - 1 + encoded.size(), rowsEnd - rowsAt);
            System.arraycopy(encoded.array(), 0, out.array(), rowsAt - 1, encoded.size());
        }
        out.writeBoolean(more);
    }

    /** Follows the end of a filtered page. */
    public static void addPosition(ByteSink out, byte @Nullable [] last) {
        if (last != null) {
            out.truncate(out.size() - 1);
            out.writeByte(MORE_AFTER_POSITION).writeBytes(last);
        }
    }

    public static void writeCount(ByteSink out, int step, long count) {
        out.writeVarLong(step).writeByte(COUNT).writeVarLong(count);
    }

    public static void writeTally(ByteSink out, int step, int tableId, long count, byte @Nullable [] last) {
        out.writeVarLong(step).writeByte(TALLY).writeVarLong(tableId).writeVarLong(count);
        out.writeBoolean(last != null);
        if (last != null) {
            out.writeBytes(last);
        }
    }

    public static void write(ByteSink out, StepResult result) {
        if (result instanceof StepResult.OneRow one && one.row() != null) {
            beginRow(out, one.step(), one.tableId())
                    .writeBytes(one.row().key())
                    .writeBytes(one.row().value());
        } else if (result instanceof StepResult.OneRow none) {
            writeNoRow(out, none.step(), none.tableId());
        } else if (result instanceof StepResult.Rows page) {
            writeRows(out, page.step(), page.tableId(), page.rows(), page.more(), page.chosen());
            addPosition(out, page.last());
        } else if (result instanceof StepResult.Tally tally) {
            writeTally(out, tally.step(), tally.tableId(), tally.count(), tally.last());
        } else {
            writeCount(out, result.step(), ((StepResult.Count) result).count());
        }
    }

    public static List<StepResult> read(byte[] results) {
        List<StepResult> steps = new ArrayList<>();
        for (ByteSource in = new ByteSource(results); in.hasRemaining(); ) {
            int step = in.readVarInt();
            int kind = in.readByte();
            steps.add(
                    switch (kind) {
                        case NO_ROW -> new StepResult.OneRow(step, in.readVarInt(), null);
                        case ROW -> new StepResult.OneRow(step, in.readVarInt(), readRow(in));
                        case ROWS -> readRows(step, null, in);
                        case CHOSEN_COLUMNS -> readRows(step, BitSet.valueOf(in.readBytes()), in);
                        case COUNT -> new StepResult.Count(step, in.readVarLong());
                        case TALLY ->
                            new StepResult.Tally(
                                    step, in.readVarInt(), in.readVarLong(), in.readBoolean() ? in.readBytes() : null);
                        default -> throw new MalformedException("no result has the kind " + kind);
                    });
        }
        return steps;
    }

    private static StepResult readRows(int step, @Nullable BitSet chosen, ByteSource in) {
        int tableId = in.readVarInt();
        List<StoredRow> rows = in.readList(Results::readRow);
        int more = in.readByte();
        return new StepResult.Rows(
                step, tableId, rows, more != 0, more == MORE_AFTER_POSITION ? in.readBytes() : null, chosen);
    }

    private static StoredRow readRow(ByteSource in) {
        return new StoredRow(in.readBytes(), in.readBytes());
    }
}
