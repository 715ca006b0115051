package io.twinlog.server.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class PrefetcherTest {
    private static final int KEYS = 30_000;

    private volatile List<MemoryTable> watched = List.of();
    private volatile boolean over;

    @Test
    void peekFindsASmallRowInEveryKindOfTable() {
        try (MemoryStore store = new MemoryStore(1)) {
            for (MemoryTable table : tablesOf(store)) {
                for (int number = 0; number < 1_000; number++) {
                    table.put(key(number), new byte[] {(byte) number}, 0, 1, new ByteSink());
                }
                ByteSink found = new ByteSink();
                assertThat(new Prefetcher().peek(table, key(777), found)).isTrue();
                assertThat(found.toByteArray()).containsExactly((byte) 777);
            }
        }
    }

    /** A stray read of unmapped memory would end the process, and an endless search would meet the time limit. */
    @Test
    void itRunsBesideAThreadThatChangesCompactsAndClosesTheTablesAndHarmsNothing() {
        AtomicLong peeked = new AtomicLong();
        CompletableFuture<Void> racer =
                CompletableFuture.runAsync(() -> race(peeked), task -> new Thread(task).start());
        try {
            for (int round = 0; round < 6 || peeked.get() == 0; round++) {
                churnAndCheck(new SplittableRandom(round));
            }
        } finally {
            over = true;
        }
        racer.join();
    }

    private void churnAndCheck(SplittableRandom random) {
        try (MemoryStore store = new MemoryStore(random.nextLong())) {
            List<MemoryTable> tables = tablesOf(store);
            watched = tables;
            Map<Integer, byte[]> expected = new HashMap<>();
            for (int write = 0; write < 4 * KEYS; write++) {
                int number = random.nextInt(KEYS);
                // Growing and then shrinking, with random bytes where stale pointers will look for nodes.
                byte[] value = new byte[random.nextInt(write % 500 == 0 ? 40_000 : 600)];
                random.nextBytes(value);
                MemoryTable table = tables.get(number % tables.size());
                if (random.nextInt(4 * KEYS) > write) {
                    table.put(key(number), value, 0, value.length, new ByteSink());
                    expected.put(number, value);
                } else {
                    table.remove(key(number), new ByteSink());
                    expected.remove(number);
                }
                store.maintain();
            }
            expected.forEach((number, value) -> {
                ByteSink found = new ByteSink();
                tables.get(number % tables.size()).get(key(number), found);
                assertThat(found.toByteArray()).isEqualTo(value);
            });
            assertThat(tables.stream().mapToLong(MemoryTable::rowCount).sum()).isEqualTo(expected.size());
        }
    }

    private void race(AtomicLong peeked) {
        SplittableRandom random = new SplittableRandom(7);
        Prefetcher prefetcher = new Prefetcher();
        while (!over) {
            try {
                for (MemoryTable table : watched) {
                    for (int i = 0; i < 100; i++) {
                        prefetcher.add(table, key(random.nextInt(KEYS)));
                    }
                    peeked.addAndGet(prefetcher.peek(table, key(random.nextInt(KEYS)), new ByteSink()) ? 1 : 0);
                }
                prefetcher.run();
            } catch (RuntimeException _) {
                prefetcher.forget();
            }
        }
    }

    private static List<MemoryTable> tablesOf(MemoryStore store) {
        return List.of(store.createOrdered(), store.createHashed(), store.createHashed((_, _, _) -> 3));
    }

    private static RowKey key(int number) {
        return new RowKey((number + " of the keys").getBytes(UTF_8));
    }
}
