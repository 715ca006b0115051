package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlicedScanTest {
    private static final int PAGE = 777;

    @ParameterizedTest
    @CsvSource({"1000, 4, 1", "1000, 1, 2", "70000, 4, 3", "70000, 3, 4"})
    void stripesThatGoOnFromOnePageGiveEachRowOnce(int rows, int groupBytes, int stripes) {
        try (MemoryStore store = new MemoryStore(rows + stripes)) {
            MemoryTable table = store.createHashed((_, _, _) -> groupBytes);
            IntStream.range(0, rows).forEach(row -> table.put(new RowKey(key(row)), new byte[1], 0, 1, new ByteSink()));
            SlicedScan scan = SlicedScan.fitting(table);

            List<Integer> first = page(store, scan, table, _ -> true, List.of());
            List<Integer> seen = new ArrayList<>(first);
            IntStream.range(0, stripes).forEach(stripe -> {
                for (List<Integer> page = first; !page.isEmpty(); seen.addAll(page)) {
                    page = page(store, scan, table, part -> part % stripes == stripe, page);
                }
            });
            assertThat(seen.stream().sorted().toList())
                    .isEqualTo(IntStream.range(0, rows).boxed().toList());
        }
    }

    private static List<Integer> page(
            MemoryStore store, SlicedScan scan, MemoryTable table, IntPredicate parts, List<Integer> before) {
        List<Integer> page = new ArrayList<>();
        scan.visit(
                store.newAccess(TableAccess.Mode.READING),
                table,
                parts,
                before.isEmpty() ? 0 : scan.stepOf(table, key(before.getLast())),
                scan.steps(),
                before.isEmpty() ? null : key(before.getLast()),
                (row, _, _) -> page.add(ByteBuffer.wrap(row).getInt()) && page.size() < PAGE);
        return page;
    }

    private static byte[] key(int row) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
    }
}
