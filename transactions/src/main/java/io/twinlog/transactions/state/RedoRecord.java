package io.twinlog.transactions.state;

import static java.nio.charset.StandardCharsets.UTF_8;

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
 * @param credential whose commit it is, or empty. Release 0.7 must not meet it, so {@link #write} leaves it out
 */
public record RedoRecord(LoggedCommit commit, List<byte[]> newRows, String credential) {
    public RedoRecord(LoggedCommit commit, List<byte[]> newRows) {
        this(commit, newRows, "");
    }

    public RedoRecord by(String author) {
        return new RedoRecord(commit, newRows, author);
    }

    /** In a backup's file it follows the record, with a checksum of its own, unless it is empty. */
    public ByteSink writeCredential(ByteSink out) {
        byte[] bytes = credential.getBytes(UTF_8);
        return bytes.length == 0 ? out : out.writeBytes(bytes).writeInt(LoggedCommit.checksum(bytes, 0, bytes.length));
    }

    public RedoRecord readCredential(ByteSource in) {
        if (!in.hasRemaining()) {
            return this;
        }
        byte[] bytes = in.readBytes();
        if (bytes.length == 0 || in.readInt() != LoggedCommit.checksum(bytes, 0, bytes.length)) {
            throw new MalformedException("a commit's credential fails its checksum");
        }
        return by(new String(bytes, UTF_8));
    }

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
