package io.twinlog.checker;

import io.twinlog.checker.Anomaly.Kind;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.Space;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Watch;
import io.twinlog.checker.history.Watch.Change;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WatchAnomalyTest extends Script {
    private static final Change FIRST = new Change(stamp("1.1"), X, Elements.ABSENT, Elements.of(1));
    private static final Change SECOND = new Change(stamp("1.2"), Y, Elements.ABSENT, Elements.of(2));
    private static final Change THIRD = new Change(stamp("1.3"), X, Elements.of(1), Elements.ABSENT);

    @BeforeEach
    void threeChanges() {
        commit("1.1", append(X, 1));
        commit("1.2", append(Y, 2), append(D, 3));
        commit("1.3", delete(X, 1));
    }

    private void delivered(Change... changes) {
        history.add(new Watch(Space.MEMORY, stamp("1.0"), stamp("1.3"), List.of(changes)));
    }

    @Test
    void allInOrder() {
        delivered(FIRST, SECOND, THIRD);
        passes();
    }

    @Test
    void aResetMayMoveADiskChangeButNotRepeatIt() {
        Change moved = new Change(new Stamp(1, Stamp.END_OF_EPOCH + 9), D, Elements.ABSENT, Elements.of(3));
        history.add(new Watch(Space.DISK, stamp("1.0"), Stamp.epochOnly(1), List.of(moved)));
        passes();
        Change published = new Change(stamp("1.2"), D, Elements.ABSENT, Elements.of(3));
        history.add(new Watch(Space.DISK, stamp("1.0"), Stamp.epochOnly(1), List.of(published, moved)));
        shows(Kind.WATCH, 2);
    }

    @Test
    void silentSkip() {
        delivered(FIRST, THIRD);
        shows(Kind.WATCH, 1);
    }

    @Test
    void outOfOrder() {
        delivered(SECOND, FIRST, THIRD);
        shows(Kind.WATCH, 2);
    }

    @Test
    void repeated() {
        delivered(FIRST, SECOND, SECOND, THIRD);
        shows(Kind.WATCH, 2);
    }

    @Test
    void changeThatNeverCommitted() {
        delivered(FIRST, SECOND, THIRD, new Change(stamp("1.4"), Y, Elements.of(2), Elements.ABSENT));
        shows(Kind.WATCH, 1);
    }
}
