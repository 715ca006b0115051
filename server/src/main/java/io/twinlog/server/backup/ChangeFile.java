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
 * that is shorter has been cut, or was copied while it grew.
 *
 * @param through the cluster made no other commit up to this version, which it had reached at {@code throughMillis}
 * @param expiryMillis that moment or an earlier one, by the clock that expires rows
 * @param isContinued whether a later file has been begun, from its end or after a gap
 * @param recentLengths those that it had in the last seconds, the latest first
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
        boolean isContinued,
        CommitTimes times,
        List<Long> recentLengths) {
    /** It lies within one sector, which a disk writes whole or not at all. */
    static final int HEADER_BYTES = 256;

    /** No more fit in the header. */
    static final int MOST_RECENT_LENGTHS = 16;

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

    static boolean isOne(Path path) {
        return NAME.matcher(path.getFileName().toString()).matches();
    }

    /** In the order of their numbers. */
    static List<ChangeFile> allIn(Path folder) throws IOException {
        List<ChangeFile> files = new ArrayList<>();
        for (Path path : Folders.list(folder)) {
            if (isOne(path)) {
                files.add(readHeader(path));
            }
        }
        return files;
    }

    /** The same, for a folder that may have been copied while its last file grew. */
    static List<ChangeFile> allAsCopied(Path folder) throws IOException {
        List<ChangeFile> files = allIn(folder);
        if (!files.isEmpty()) {
            files.add(files.removeLast().asCopied());
        }
        return files;
    }

    /** Tools such as scp and tar take a file's size first, and may then read the header of a later append. */
    private ChangeFile asCopied() throws IOException {
        long size = Files.size(path);
        if (!recentLengths.contains(size)) {
            return this;
        }
        try (Reader reader = new Reader(this)) {
            CommitTimes seen = CommitTimes.noneAfter(times.latestBefore());
            while (reader.offset < size && reader.next() != null) {
                seen = seen.with(reader.position.timeMillis());
            }
            ChangePosition last = reader.position;
            return new ChangeFile(
                    path,
                    clusterId,
                    start,
                    last,
                    size,
                    last.version(),
                    justBefore(last),
                    0,
                    isContinued,
                    seen,
                    List.of());
        }
    }

    /** The next commit may have the same time. */
    static long justBefore(ChangePosition commit) {
        return Math.max(0, commit.timeMillis() - 1);
    }

    /** The latest time of a commit in this file or before it, as far as that is known. */
    long latestMillis() {
        long latest = Math.max(times.latestBefore(), Math.max(start.timeMillis(), end.timeMillis()));
        return times.areKnown() ? Math.max(latest, times.latest()) : latest;
    }

    ChangeFile continued() {
        return new ChangeFile(
                path, clusterId, start, end, length, through, throughMillis, expiryMillis, true, times, recentLengths);
    }

    ByteBuffer encodeHeader() {
        ByteSink out = new ByteSink(HEADER_BYTES).writeRaw(FIRST_LINE).writeLong(clusterId);
        through.write(end.write(start.write(out)).writeVarLong(length));
        times.write(out.writeVarLong(throughMillis).writeVarLong(expiryMillis).writeBoolean(isContinued))
                .writeList(recentLengths, (earlier, to) -> to.writeVarLong(length - earlier));
        byte[] header = Arrays.copyOf(out.toByteArray(), HEADER_BYTES);
        return ByteBuffer.wrap(header).putInt(CHECKED_BYTES, LoggedCommit.checksum(header, 0, CHECKED_BYTES));
    }

    /** A read that overlaps the follower's write can get a part of each header, so it must give the same twice. */
    private static byte[] headerBytes(Path path) throws IOException {
        byte[] header = {};
        for (byte[] earlier = null; !Arrays.equals(header, earlier); ) {
            earlier = header;
            try (InputStream file = Files.newInputStream(path)) {
                header = file.readNBytes(HEADER_BYTES);
            }
        }
        return header;
    }

    /** Whether the file is there with this header, and is not cut. */
    boolean isAsWritten() throws IOException {
        return Folders.exists(path)
                && Files.size(path) >= length
                && readHeader(path).equals(this);
    }

    private static ChangeFile readHeader(Path path) throws IOException {
        byte[] header = headerBytes(path);
        ByteSource in = new ByteSource(header);
        if (header.length < HEADER_BYTES) {
            throw new IOException(path + " is cut short in its header");
        } else if (!Arrays.equals(in.readRaw(FIRST_LINE.length), FIRST_LINE)) {
            throw new IOException(path + " is not a file of Twinlog's changes, or is of a newer release");
        } else if (ByteBuffer.wrap(header).getInt(CHECKED_BYTES) != LoggedCommit.checksum(header, 0, CHECKED_BYTES)) {
            throw new IOException(path + " is damaged: its header fails its checksum");
        }
        long clusterId = in.readLong();
        ChangePosition start = ChangePosition.read(in);
        ChangePosition end = ChangePosition.read(in);
        long length = in.readVarLong();
        return new ChangeFile(
                path,
                clusterId,
                start,
                end,
                length,
                Version.read(in),
                in.readVarLong(),
                in.readVarLong(),
                in.readBoolean(),
                CommitTimes.read(in),
                in.readList(from -> length - from.readVarLong()));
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

        ChangePosition position() {
            return position;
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
            RedoRecord record = RedoRecord.read(source).readCredential(source);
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
