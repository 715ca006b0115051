package io.twinlog.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.History;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.LeaseEvent;
import io.twinlog.checker.history.Space;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Verdict;
import io.twinlog.checker.history.Watch;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoverageTest {
    private static final Stamp STAMP = Stamp.epochOnly(1);

    private final History history = new History();

    @Test
    void aHistoryWithSomethingForEachCheckNeedsOnlyACommit() {
        watchChangesOf(Space.values());
        put(Verdict.COMMITTED, 1);

        assertThat(Coverage.gaps(history, 1)).isEmpty();
        assertThat(Coverage.gaps(history, 0)).containsExactly("no recorded transaction committed");
    }

    @Test
    void aWatchThatDeliveredNothingDoesNotCount() {
        watchChangesOf(Space.MEMORY, Space.HASHED);
        history.add(new Watch(Space.DISK, STAMP, STAMP, List.of()));
        put(Verdict.COMMITTED, 1);

        assertThat(Coverage.gaps(history, 1)).singleElement().asString().contains("no watch", "DISK");
    }

    @Test
    void aLeaseThatNeverOwnedARowDoesNotCount() {
        watchChangesOf(Space.values());
        put(Verdict.COMMITTED, LeaseEvent.NO_LEASE);
        put(Verdict.CONDITION_FAILED, 1);

        assertThat(Coverage.gaps(history, 1)).containsExactly("no row was written under a lease");
    }

    private void watchChangesOf(Space... spaces) {
        for (Space space : spaces) {
            Watch.Change change = new Watch.Change(STAMP, new Key(space, 0, 0), Elements.ABSENT, Elements.of(1));
            history.add(new Watch(space, STAMP, STAMP, List.of(change)));
        }
    }

    private void put(Verdict verdict, int lease) {
        history.add(new LeaseEvent.Put(new Call(0, 1, verdict, STAMP), 0, 1, lease));
    }
}
