package io.twinlog.server.storage;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.MalformedException;
import io.twinlog.transactions.state.LoggedCommit;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * A backup: a line that names the format and the feature level, then each part of a checkpoint of the table store after its length. Every
 * part carries a checksum, its number and the count of all, so nothing can be changed, moved or cut off unseen. A {@link PairingMark}
 * may follow.
 */
public final class BackupFile {
    /** An empty file in a checkpoint that may still hold dropped values. */
    static final String UNREDACTED = "UNREDACTED";

    private static final String NAME = "twinlog-backup ";
    private static final long WORK_BYTES = 64 << 20;
    private static final int MAX_PART_BYTES = 2 * CheckpointPart.CONTENT_BYTES;

    /** Gives the parts by number, and then an empty one. */
    public interface Source {
        byte[] part(int number) throws IOException;

        /** Runs when the draft is whole and durable. If it throws, no file appears. */
        default void onWhole(Path draft) throws IOException {}
    }

    private record FirstLine(int level, String text) {}

    private BackupFile() {}

    /** Each level has the form that its own release reads. From level 5 that has a checksum, so damage gives no other level. */
    private static String firstLine(int level) {
        if (level < FeatureLevel.RELEASE_0_6) {
            return plainFirstLine(level);
        }
        String line = NAME + "3, feature level " + level;
        int checksum = LoggedCommit.checksum(line.getBytes(StandardCharsets.US_ASCII), 0, line.length());
        return line + ", checksum " + HexFormat.of().toHexDigits(checksum) + "\n";
    }

    /** The command of release 0.5 writes the plain form for every level that it can back up. */
    private static List<String> firstLinesOf(int level) {
        return level > FeatureLevel.RELEASE_0_7
                ? List.of(firstLine(level))
                : List.of(firstLine(level), plainFirstLine(level));
    }

    private static String plainFirstLine(int level) {
        return level == FeatureLevel.LOWEST ? NAME + "1\n" : NAME + "2, feature level " + level + "\n";
    }

    /** The file appears only once it is whole and durable, replaces none, and only its owner may read it. */
    public static void write(Path file, int level, Source source) throws IOException {
        publish(file, source, draft -> {
            if (writeParts(draft, level, source)) {
                redact(draft, level, folder -> unpack(draft, folder));
            }
        });
    }

    /** The same, from the parts of a {@link RowStream}. */
    public static void writeFromRows(Path file, int level, Source rows) throws IOException {
        publish(file, rows, draft -> redact(draft, level, folder -> RowStream.toCheckpoint(rows, folder)));
    }

    private interface DraftWriter {
        void fill(Path draft) throws IOException;
    }

    private interface CheckpointMaker {
        Path makeIn(StoreFolder folder) throws IOException;
    }

    private static void publish(Path file, Source source, DraftWriter writer) throws IOException {
        try (DraftFolder work = new DraftFolder(file)) {
            Path draft = work.draft();
            writer.fill(draft);
            Folders.sync(draft);
            source.onWhole(draft);
            if (Folders.exists(file)) {
                throw new IOException(file + " exists already");
            }
            Folders.rename(draft, file);
        }
    }

    /** Returns whether one of them is {@link #UNREDACTED}. */
    private static boolean writeParts(Path draft, int level, Source source) throws IOException {
        boolean unredacted = false;
        try (DataOutputStream out = new DataOutputStream(Files.newOutputStream(draft))) {
            out.writeBytes(firstLine(level));
            PartSequence sequence = new PartSequence();
            int number = 0;
            for (byte[] part = source.part(number); part.length > 0; part = source.part(++number)) {
                unredacted |= sequence.next(part).file().equals(UNREDACTED);
                out.writeInt(part.length);
                out.write(part);
            }
            sequence.checkWhole();
        }
        return unredacted;
    }

    private static Path unpack(Path draft, StoreFolder folder) throws IOException {
        CheckpointWriter files = new CheckpointWriter(folder.newScratch());
        read(draft, files, _ -> {});
        Path checkpoint = files.finish();
        Files.write(draft, new byte[0]);
        Files.delete(checkpoint.resolve(UNREDACTED));
        return checkpoint;
    }

    /** Does beside the draft what the node had no room for. */
    private static void redact(Path draft, int level, CheckpointMaker maker) throws IOException {
        Path work = Files.createTempDirectory(draft.resolveSibling(""), draft.getFileName() + ".");
        try {
            StoreFolder folder = new StoreFolder(work, StoreKind.TABLES, WORK_BYTES);
            folder.clean();
            Path checkpoint = maker.makeIn(folder);
            writeParts(
                    draft,
                    level,
                    new CheckpointReader(LevelMark.addTo(folder.withoutDroppedRows(checkpoint, Long.MAX_VALUE), level))
                            ::read);
        } finally {
            Folders.delete(work);
        }
    }

    /**
     * Returns the feature level at which to open the backup. No cluster runs below level 6, and only a checksummed word raises it.
     *
     * @param progress gets the bytes read so far
     */
    static int read(Path file, CheckpointWriter to, LongConsumer progress) throws IOException {
        FirstLine first = readWhile(file, progress, part -> {
            to.write(part);
            return true;
        });
        int level = Math.max(to.markedLevel().orElse(0), Math.max(first.level, FeatureLevel.RELEASE_0_7));
        if (level > FeatureLevel.HIGHEST) {
            throw new IOException(file + " is of a newer release");
        }
        // This finds a damaged first line.
        var _ = positionOf(file);
        return level;
    }

    /** By its first line. */
    public static int levelOf(Path file) throws IOException {
        return readWhile(file, _ -> {}, _ -> false).level;
    }

    /** By its first bytes alone. */
    static boolean isOne(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return new String(in.readNBytes(NAME.length()), StandardCharsets.US_ASCII).equals(NAME);
        }
    }

    /** Reads all of it, and throws if it is damaged or cut short. */
    public static void check(Path file) throws IOException {
        PartSequence sequence = new PartSequence();
        try {
            var _ = readWhile(file, _ -> {}, part -> {
                var _ = sequence.next(part);
                return true;
            });
            sequence.checkWhole();
        } catch (IOException damage) {
            throw new IOException("cannot use " + file + ": " + damage.getMessage(), damage);
        }
    }

    /** Empty for a backup of a cluster that had no change log. */
    public static Optional<BackupPosition> positionOf(Path file) throws IOException {
        List<byte[]> first = new ArrayList<>();
        FirstLine line = readWhile(file, _ -> {}, part -> !first.add(part));
        try {
            Optional<BackupPosition> position = first.stream()
                    .map(CheckpointPart::decode)
                    .filter(part -> part.file().equals(BackupPosition.FILE))
                    .map(part -> BackupPosition.decode(part.content()))
                    .findFirst();
            if (position.isEmpty()
                    && line.level > FeatureLevel.RELEASE_0_6
                    && line.text.equals(plainFirstLine(line.level))) {
                throw new IOException(file + " is not a Twinlog backup, or its first line is damaged");
            }
            return position;
        } catch (MalformedException damage) {
            throw new IOException(file + " is damaged in its first part: " + damage.getMessage(), damage);
        }
    }

    private interface PartReader {
        /** Returns whether it wants the next. */
        boolean take(byte[] part) throws IOException;
    }

    private static FirstLine readWhile(Path file, LongConsumer progress, PartReader reader) throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new IOException(file + " is not a plain file. A backup is read twice, so save it to one first");
        }
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            FirstLine first = readFirstLine(file, in);
            long size = PairingMark.startIn(file, Files.size(file));
            for (long position = first.text.length(); position < size; progress.accept(position)) {
                int length = in.readInt();
                if (length <= 0 || length > MAX_PART_BYTES) {
                    throw new IOException(file + " is damaged at byte " + position);
                }
                byte[] part = new byte[length];
                in.readFully(part);
                if (!reader.take(part)) {
                    break;
                }
                position += Integer.BYTES + length;
            }
            return first;
        } catch (EOFException e) {
            throw new IOException(file + " is cut short", e);
        }
    }

    private static FirstLine readFirstLine(Path file, DataInputStream in) throws IOException {
        for (int level = FeatureLevel.LOWEST; level <= FeatureLevel.HIGHEST; level++) {
            for (String text : firstLinesOf(level)) {
                byte[] line = text.getBytes(StandardCharsets.US_ASCII);
                in.mark(line.length);
                if (Arrays.equals(in.readNBytes(line.length), line)) {
                    return new FirstLine(level, text);
                }
                in.reset();
            }
        }
        throw new IOException(file + " is not a Twinlog backup, or is of a newer release");
    }
}
