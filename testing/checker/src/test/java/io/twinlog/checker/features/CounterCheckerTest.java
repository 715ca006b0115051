package io.twinlog.checker.features;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.checker.features.Increment.Counter;
import io.twinlog.checker.features.Increment.Table;
import io.twinlog.checker.history.Stamp;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CounterCheckerTest {
    private static final long NEW_ERA = 1_800_000_000_000L;
    private static final Increment ONE = raised(Table.DISK, 1, 1, 10);
    private static final Increment ITS_TWIN = raised(Table.OTHER_DISK, 1, 1, 10);
    private static final Increment TWO = raised(Table.DISK, 2, 1, 20);
    private static final Increment THREE = raised(Table.DISK, 3, 2, 5);
    private static final Increment IN_MEMORY = raised(Table.MEMORY, 1, 1, 15);
    private static final Increment IN_MEMORY_AGAIN = raised(Table.MEMORY, 1, 2, 7);
    private static final WatchRecord.Event RESET = new WatchRecord.Reset(new Stamp(2, 0));

    private final CounterChecker checker = new CounterChecker(
            List.of(ONE, ITS_TWIN, TWO, THREE, IN_MEMORY, IN_MEMORY_AGAIN, raised(Table.DISK, 4, NEW_ERA, 9)));

    private static Increment raised(Table table, long count, long epoch, long position) {
        return new Increment(new Counter(table, 0), count, new Stamp(epoch, position));
    }

    private static WatchRecord.Event batch(Increment... increments) {
        return new WatchRecord.Changes(
                Stream.of(increments)
                        .map(to -> new WatchRecord.Change(to.count() - 1, to))
                        .toList(),
                increments[increments.length - 1].stamp());
    }

    private static WatchRecord.Event progress(long position) {
        return new WatchRecord.Changes(List.of(), new Stamp(1, position));
    }

    private String check(List<Table> tables, long after, WatchRecord.Event... events) {
        return String.join("\n", checker.check(new WatchRecord(tables, new Stamp(1, after), List.of(events))));
    }

    private String checkDisk(WatchRecord.Event... events) {
        return check(List.of(Table.DISK), 0, events);
    }

    @Test
    void acceptsWholeStreams() {
        assertThat(checkDisk(batch(ONE), progress(19), batch(TWO), RESET, batch(THREE)))
                .isEmpty();
        assertThat(check(List.of(Table.DISK), 10, batch(TWO))).isEmpty();
    }

    @Test
    void findsAMissedChangeAtTheStartAtTheEndAndAtAReset() {
        assertThat(checkDisk(batch(TWO))).contains("without a change");
        assertThat(checkDisk(batch(ONE), progress(20))).contains("without a change");
        assertThat(checkDisk(batch(ONE), RESET)).contains("without a change");
    }

    @Test
    void findsAMissedChangeThatNoWriterWasToldOf() {
        assertThat(check(List.of(Table.MEMORY), 0, batch(IN_MEMORY, raised(Table.MEMORY, 3, 1, 17))))
                .contains("skipped or repeated");
    }

    @Test
    void findsRepeatsAndDisorder() {
        assertThat(checkDisk(batch(ONE, ONE))).contains("skipped or repeated");
        assertThat(checkDisk(batch(ONE), progress(9))).contains("went back");
        assertThat(checkDisk(batch(TWO, ONE))).contains("out of order");
        assertThat(check(List.of(Table.DISK), 20, batch(raised(Table.DISK, 2, 1, Stamp.END_OF_EPOCH + 7))))
                .contains("from before its start");
    }

    @Test
    void findsAWrongVersionAndAnUntoldReset() {
        assertThat(checkDisk(batch(raised(Table.DISK, 1, 1, 11)))).contains("another version");
        assertThat(checkDisk(batch(ONE, TWO, THREE))).contains("told of no reset");
    }

    @Test
    void findsATransactionThatIsSplit() {
        List<Table> both = List.of(Table.DISK, Table.OTHER_DISK);
        assertThat(check(both, 0, batch(ONE, ITS_TWIN))).isEmpty();
        assertThat(check(both, 0, batch(ONE))).contains("split a transaction");
    }

    @Test
    void onlyAMemoryWatchMayMissChangesWithinAnEra() {
        WatchRecord.Event gap = new WatchRecord.Gap(new Stamp(2, 0));
        assertThat(checkDisk(batch(ONE), gap, RESET, batch(THREE))).contains("had a gap");
        assertThat(checkDisk(batch(ONE), new WatchRecord.Gap(new Stamp(NEW_ERA, 0))))
                .isEmpty();
        assertThat(check(List.of(Table.MEMORY), 0, gap)).isEmpty();
        assertThat(check(List.of(Table.MEMORY), 0, RESET, batch(IN_MEMORY_AGAIN)))
                .isEmpty();
        assertThat(check(List.of(Table.MEMORY), 0, progress(15))).contains("without a change");
    }

    @Test
    void aNewWatchMayNeitherHaveAGapNorRepeatAChangeAtTheLastMomentOfAnEpoch() {
        WatchRecord.Event gap = new WatchRecord.Gap(new Stamp(2, 0));
        List<Table> both = List.of(Table.DISK, Table.OTHER_DISK);
        assertThat(checkDisk(batch(ONE), new WatchRecord.Resumed(ONE.stamp()), gap))
                .contains("had a gap");
        assertThat(check(both, 0, gap)).contains("had a gap");
        assertThat(check(both, 20, batch(raised(Table.DISK, 2, 1, Stamp.END_OF_EPOCH + 7))))
                .contains("from before its start");
    }

    @Test
    void findsARestoreThatStopsEarlyOrLate() {
        Stamp point = new Stamp(1, 20);
        assertThat(checker.checkRestored(Table.DISK, point, Map.of(0L, 2L))).isEmpty();
        assertThat(checker.checkRestored(Table.DISK, point, Map.of(0L, 1L))).hasSize(1);
        assertThat(checker.checkRestored(Table.DISK, point, Map.of(0L, 3L))).hasSize(1);
        assertThat(checker.checkRestored(Table.DISK, point, Map.of())).hasSize(1);
    }
}
