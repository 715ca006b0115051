package io.twinlog.server.admin;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.server.storage.RocksStore;
import io.twinlog.transactions.state.TableRef;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Measures a seat's folder every few seconds, on a thread of its own, since a disk may hang. */
public final class DiskGauge implements AutoCloseable {
    private static final long PERIOD_SECONDS = 3;

    private record Sizes(long usedBytes, long freeBytes, long totalBytes, Map<String, Long> bytesByTable) {}

    private final Path data;
    private final RocksStore log;
    private final RocksStore tables;
    private final Supplier<Schema> schema;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("disk-gauge", true));
    private volatile @Nullable Sizes sizes;

    public DiskGauge(Path data, RocksStore log, RocksStore tables, Supplier<Schema> schema) {
        this.data = data;
        this.log = log;
        this.tables = tables;
        this.schema = schema;
        var _ = thread.scheduleWithFixedDelay(this::measure, 0, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    /** Null until the folder has been measured once. */
    public NodeStatus.@Nullable Disk read() {
        Sizes last = sizes;
        return last == null
                ? null
                : new NodeStatus.Disk(
                        last.usedBytes,
                        last.freeBytes,
                        last.totalBytes,
                        last.bytesByTable,
                        Map.of(
                                "log",
                                NodeStatus.latency(log.flushes()),
                                "tables",
                                NodeStatus.latency(tables.flushes())));
    }

    private void measure() {
        try {
            Map<String, Long> byTable = new TreeMap<>();
            for (Table table : schema.get().tables()) {
                if (TableRef.of(table).onDisk()) {
                    long bytes = tables.bytesOfTable(table.id());
                    for (var index : table.indexes()) {
                        bytes += tables.bytesOfTable(index.id());
                    }
                    byTable.put(table.name(), bytes);
                }
            }
            FileStore disk = Files.getFileStore(data);
            sizes = new Sizes(folderBytes(), disk.getUsableSpace(), disk.getTotalSpace(), byTable);
        } catch (IOException | RuntimeException failure) {
            // The stores report a failing disk themselves.
            LoggerFactory.getLogger(DiskGauge.class).debug("The data folder cannot be measured", failure);
        }
    }

    /** A checkpoint's files are links to the store's, and count once. */
    private long folderBytes() throws IOException {
        Set<Object> seen = new HashSet<>();
        long[] bytes = {0};
        Files.walkFileTree(data.toRealPath(), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                bytes[0] += attributes.fileKey() == null || seen.add(attributes.fileKey()) ? attributes.size() : 0;
                return FileVisitResult.CONTINUE;
            }

            /** Files come and go while they are counted. */
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException gone) {
                return FileVisitResult.CONTINUE;
            }
        });
        return bytes[0];
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
