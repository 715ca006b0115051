package io.twinlog.server.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A bit of a row flips while that is only in a memtable. The database has a process of its own, whose memory the test can write. */
class FaultyMemoryTest {
    private static final byte[] KEY = {StoreKeys.ROWS, 0, 0, 0, 9, 1};
    private static final int REFUSED = 3;

    /** Writes the row, says so, and reads it again once its input ends. */
    static void main(String[] folderAndValue) throws IOException {
        StoreFolder folder = new StoreFolder(Path.of(folderAndValue[0]), StoreKind.TABLES, 64 << 20);
        folder.clean();
        Database database = folder.open();
        database.write(
                List.of(new WriteBatch().put(KEY, rowOf(folderAndValue[1]).getBytes(ISO_8859_1))), false);
        Files.createFile(Path.of(folderAndValue[0], "written"));
        var _ = System.in.read();
        try {
            var _ = database.get(List.of(KEY), Long.MAX_VALUE);
        } catch (DamageException _) {
            Runtime.getRuntime().halt(REFUSED);
        }
        Runtime.getRuntime().halt(0);
    }

    private static String rowOf(String value) {
        return value + value;
    }

    @Test
    @Timeout(120)
    void itIsNotRead(@TempDir Path folder) throws Exception {
        String value = UUID.randomUUID().toString();
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx32m",
                        "-XX:+UseSerialGC",
                        "-Djava.io.tmpdir=" + folder,
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        folder.toString(),
                        value)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("output").toFile())
                .start();
        try {
            while (process.isAlive() && !Files.exists(folder.resolve("written"))) {
                Thread.sleep(20);
            }
            assertThat(process.isAlive())
                    .as(Files.readString(folder.resolve("output")))
                    .isTrue();
            assumeThatCode(() -> flipEachCopy(rowOf(value), Path.of("/proc/" + process.pid())))
                    .doesNotThrowAnyException();
            process.getOutputStream().close();

            assertThat(process.waitFor()).isEqualTo(REFUSED);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** It fails where a process may not write its child's memory. */
    private static void flipEachCopy(String row, Path process) throws IOException {
        try (RandomAccessFile memory =
                new RandomAccessFile(process.resolve("mem").toFile(), "rw")) {
            for (String line : Files.readAllLines(process.resolve("maps"))) {
                String[] fields = line.split("[- ]+", -1);
                if (line.contains(" rw-p 00000000 00:00 0")) {
                    long start = Long.parseUnsignedLong(fields[0], 16);
                    byte[] bytes = new byte[(int) (Long.parseUnsignedLong(fields[1], 16) - start)];
                    memory.seek(start);
                    memory.readFully(bytes);
                    String text = new String(bytes, ISO_8859_1);
                    for (int at = text.indexOf(row); at >= 0; at = text.indexOf(row, at + 1)) {
                        memory.seek(start + at);
                        memory.write(bytes[at] ^ 1);
                    }
                }
            }
        }
    }
}
