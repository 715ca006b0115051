package io.twinlog.server.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.storage.Folders;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.RedoRecord;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of a continuous backup's commits, as its header describes it. Each commit follows its length, and is checked by the
 * chain. The header is rewritten after each append has been synced. So bytes past its length are what a crash left, and a file
 * that is shorter has been cut.
 *
 * @param through the cluster made no other commit up to this version, which it had reached at {@code throughMillis}
 * @param expiryMillis that moment or an earlier one, by the clock that expires rows
 * @param isContinued whether the next file goes on from its end
 */
record ChangeFile(
        Path path,
        long clusterId,
        ChangePosition start,
        ChangePosition end,
        long length,
        Version through,
        long throughMillis,
        long expiryMillis,
        boolean isContinued) {
    /** It lies within one sector, which a disk writes whole or not at all. */
    static final int HEADER_BYTES = 256;

    private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;
    private static final byte[] FIRST_LINE = "twinlog-changes 1\n".getBytes(US_ASCII);
    private static final String SUFFIX = ".changes";
    private static final Pattern NAME = Pattern.compile("[0-9]{8}\\" + SUFFIX);

    static Path pathOf(Path folder, int number) {
        return folder.resolve(String.format(Locale.ROOT, "%08d%s", number, SUFFIX));
    }

    int number() {
        return Integer.parseInt(path.getFileName().toString().replace(SUFFIX, ""));
    }

    /** In the order of their numbers. */
    static List<ChangeFile> allIn(Path folder) throws IOException {
        List<ChangeFile> files = new ArrayList<>();
        for (Path path : Folders.list(folder)) {
            if (NAME.matcher(path.getFileName().toString()).matches()) {
                files.add(readHeader(path));
            }
        }
        return files;
    }

    ChangeFile continued() {
        return new ChangeFile(path, clusterId, start, end, length, through, throughMillis, expiryMillis, true);
    }

    ByteBuffer encodeHeader() {
        ByteSink out = new ByteSink(HEADER_BYTES).writeRaw(FIRST_LINE).writeLong(clusterId);
        through.write(end.write(start.write(out)).writeVarLong(length));
        byte[] header = Arrays.copyOf(
                out.writeVarLong(throughMillis)
                        .writeVarLong(expiryMillis)
                        .writeBoolean(isContinued)
                        .toByteArray(),
                HEADER_BYTES);
        return ByteBuffer.wrap(header).putInt(CHECKED_BYTES, LoggedCommit.checksum(header, 0, CHECKED_BYTES));
    }

    private static ChangeFile readHeader(Path path) throws IOException {
        byte[] header;
        try (InputStream file = Files.newInputStream(path)) {
            header = file.readNBytes(HEADER_BYTES);
        }
        ByteSource in = new ByteSource(header);
        if (header.length < HEADER_BYTES) {
            throw new IOException(path + " is cut short in its header");
        } else if (!Arrays.equals(in.readRaw(FIRST_LINE.length), FIRST_LINE)) {
            throw new IOException(path + " is not a file of Twinlog's changes, or is of a newer release");
        } else if (ByteBuffer.wrap(header).getInt(CHECKED_BYTES) != LoggedCommit.checksum(header, 0, CHECKED_BYTES)) {
            throw new IOException(path + " is damaged: its header fails its checksum");
        }
        return new ChangeFile(
                path,
                in.readLong(),
                ChangePosition.read(in),
                ChangePosition.read(in),
                in.readVarLong(),
                Version.read(in),
                in.readVarLong(),
                in.readVarLong(),
                in.readBoolean());
    }

    /** Gives a file's commits in order, each only once it has been checked. */
    static final class Reader implements AutoCloseable {
        private final ChangeFile file;
        private final DataInputStream in;
        private ChangePosition position;
        private long offset;

        Reader(ChangeFile file) throws IOException {
            this.file = file;
            position = file.start;
            in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file.path), 1 << 16));
            offset = in.readNBytes(HEADER_BYTES).length;
        }

        /** Null at the end. */
        @Nullable
        RedoRecord next() throws IOException {
            try {
                return offset == file.length && position.equals(file.end) ? null : readRecord();
            } catch (EOFException cut) {
                throw refusal("is cut short", cut);
            } catch (MalformedException damage) {
                throw refusal("is damaged at byte " + offset + " (" + damage.getMessage() + ")", damage);
            }
        }

        private RedoRecord readRecord() throws IOException {
            int length = in.readInt();
            if (length <= 0 || length > Math.min(Wire.REPLY_FRAME_BYTES, file.length - offset - Integer.BYTES)) {
                throw new MalformedException("no commit has a length of " + length);
            }
            byte[] bytes = new byte[length];
            in.readFully(bytes);
            ByteSource source = new ByteSource(bytes);
            RedoRecord record = RedoRecord.read(source);
            if (source.hasRemaining() || !record.commit().follows(position)) {
                throw new MalformedException("a commit fails its checksum");
            }
            position = record.commit().position();
            offset += Integer.BYTES + length;
            return record;
        }

        private IOException refusal(String what, Exception cause) {
            return new IOException(file.path + " " + what + ". It is whole up to version " + position.version(), cause);
        }

        @Override
        public void close() throws IOException {
            in.close();
        }
    }
}
