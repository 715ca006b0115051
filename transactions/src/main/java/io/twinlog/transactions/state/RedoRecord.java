package io.twinlog.transactions.state;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * All that a backup needs to repeat a commit.
 *
 * @param newRows the {@linkplain TableWrites#newRowsOf new rows} of each of its parts
 */
public record RedoRecord(LoggedCommit commit, List<byte[]> newRows) {
    public ByteSink write(ByteSink out) {
        commit.write(out);
        newRows.forEach(out::writeBytes);
        return out;
    }

    /** Checks the rows. The rest is checked by {@link LoggedCommit#follows}. */
    public static RedoRecord read(ByteSource in) {
        LoggedCommit commit;
        try {
            commit = LoggedCommit.read(in);
        } catch (Failure contradiction) {
            throw new MalformedException("a schema contradicts itself: " + contradiction.getMessage());
        }
        List<byte[]> newRows = new ArrayList<>();
        for (LoggedCommit.Part part : commit.parts()) {
            byte[] rows = in.readBytes();
            if (LoggedCommit.checksum(rows, 0, rows.length) != part.checksum()) {
                throw new MalformedException("the rows of a commit fail their checksum");
            }
            newRows.add(rows);
        }
        return new RedoRecord(commit, newRows);
    }

    public void writeRows(WriteBatch effects) {
        for (int i = 0; i < newRows.size(); i++) {
            TableWrites.apply(commit.parts().get(i).tableId(), newRows.get(i), effects);
        }
    }
}
