package io.twinlog.server.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;

/**
 * The records of RocksDB's write-ahead log and manifest. Each is a checksum of four bytes, a length of two, a type of one and
 * the content, and lies in one block.
 *
 * <p>RocksDB looks at a record's type before its checksum. If damage has made that the type of a recycled file, it reads the
 * same record for ever. So no folder may reach it unchecked.
 */
final class LogRecords {
    static final int TYPE_AT = 6;
    static final int HEADER = 7;
    static final int BLOCK = 32 << 10;

    private static final int LENGTH_AT = 4;
    private static final int CHECKSUM_MASK = 0xa282ead8;
    private static final Set<Integer> RECYCLED_TYPES = Set.of(5, 6, 7, 8, 11, 131);
    private static final byte UNKNOWN_TYPE = 0x40;

    private LogRecords() {}

    /** Gives each block with its place in the file. */
    static void forEachBlock(Path file, ObjLongConsumer<ByteBuffer> reader) throws SuspectFilesException {
        try (InputStream in = Files.newInputStream(file)) {
            long start = 0;
            for (byte[] block = in.readNBytes(BLOCK); block.length > 0; block = in.readNBytes(BLOCK)) {
                reader.accept(ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN), start);
                start += BLOCK;
            }
        } catch (IOException e) {
            throw new SuspectFilesException(e);
        }
    }

    static int endOf(ByteBuffer block, int at) {
        return at + HEADER + block.getChar(at + LENGTH_AT);
    }

    static boolean isSound(ByteBuffer block, int at) {
        int end = endOf(block, at);
        if (end > block.limit()) {
            return false;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(block.slice(at + TYPE_AT, end - at - TYPE_AT));
        return block.getInt(at) == masked(checksum);
    }

    /** The form in which RocksDB stores a checksum. */
    static int masked(CRC32C checksum) {
        return Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK;
    }

    /** Throws a {@link DamageException} if RocksDB would never finish opening the database. */
    static void checkTypes(Path database) throws IOException {
        for (Path file : Folders.list(database)) {
            if (!recycledTypesIn(file).isEmpty()) {
                throw new DamageException(file + " has a record whose type is damaged");
            }
        }
    }

    /**
     * Makes a stand-in for a damaged database, to be opened only for reading. The records that {@link #checkTypes} refuses
     * merely fail their checksums there.
     */
    static Path standInFor(Path database, Path folder) throws IOException {
        Files.createDirectories(folder);
        for (Path file : Folders.list(database)) {
            Path twin = folder.resolve(file.getFileName());
            List<Long> places = recycledTypesIn(file);
            if (places.isEmpty()) {
                Files.createSymbolicLink(twin, file.toAbsolutePath());
                continue;
            }
            try (FileChannel copy = FileChannel.open(Files.copy(file, twin), StandardOpenOption.WRITE)) {
                for (long place : places) {
                    copy.write(ByteBuffer.wrap(new byte[] {UNKNOWN_TYPE}), place);
                }
            }
        }
        return folder;
    }

    /** RocksDB skips the rest of a block after a bad record, so only the first of each block matters. */
    private static List<Long> recycledTypesIn(Path file) throws SuspectFilesException {
        List<Long> places = new ArrayList<>();
        String name = file.getFileName().toString();
        if (name.endsWith(".log") || name.startsWith("MANIFEST-")) {
            forEachBlock(file, (block, start) -> {
                int at = 0;
                while (at + HEADER <= block.limit() && isSound(block, at)) {
                    at = endOf(block, at);
                }
                if (at + HEADER <= block.limit()
                        && RECYCLED_TYPES.contains(Byte.toUnsignedInt(block.get(at + TYPE_AT)))) {
                    places.add(start + at + TYPE_AT);
                }
            });
        }
        return places;
    }
}
