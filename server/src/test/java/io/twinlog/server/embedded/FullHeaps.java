package io.twinlog.server.embedded;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.server.runtime.ServerSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** In a JVM of its own, fills the heap until the node beside it halts, and starts that node again, many times. */
final class FullHeaps {
    private static final int HALTS = Integer.getInteger("halts", 6);
    private static final Duration PATIENCE = Duration.ofSeconds(40);

    private record Ballast(@Nullable Ballast earlier, byte[] bytes) {}

    private static volatile @Nullable Ballast ballast;

    private FullHeaps() {}

    public static void main(String[] arguments) {
        try {
            haltAndRestart(Path.of(arguments[0]));
        } catch (Throwable failure) {
            failure.printStackTrace();
            Thread.getAllStackTraces().forEach((thread, stack) -> System.err.println(thread + " " + List.of(stack)));
            Runtime.getRuntime().halt(1);
        }
    }

    private static void haltAndRestart(Path data) throws Exception {
        List<String> addresses = FreeAddresses.take(2);
        for (int life = 0; life <= HALTS; life++) {
            ServerSettings settings = TwinlogServer.settings("n1", "n1=" + addresses.get(0))
                    .data(data)
                    .http(addresses.get(1))
                    .workers(life % 3)
                    .build();
            TwinlogServer node = TwinlogServer.start(settings);
            node.awaitReady(PATIENCE);
            Twinlog db = node.connect(options -> options.timeout(PATIENCE));
            db.tables().create(diskTable("lives").key("number", INT64));
            db.put("lives", with("number", life));
            assertThat(db.get("lives", with("number", 0))).isPresent();
            if (life < HALTS) {
                CompletableFuture<Boolean> halted =
                        node.ended().handle((_, cause) -> cause != null).toCompletableFuture();
                for (int fills = 0; fills < 20 && !halted.isDone(); fills++) {
                    fillHeap(100 + 100 * (life % 3));
                    Thread.sleep(100);
                }
                assertThat(halted.get(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
                assertThat(db.isClosed()).isTrue();
            }
            node.kill();
        }
    }

    private static void fillHeap(long millis) {
        long end = 0;
        for (int size = 1 << 20; end == 0 || System.nanoTime() - end < 0; ) {
            try {
                ballast = new Ballast(ballast, new byte[size]);
            } catch (OutOfMemoryError full) {
                size /= 16;
                end = end == 0 && size == 0 ? System.nanoTime() + millis * 1_000_000 : end;
            }
        }
        ballast = null;
    }
}
