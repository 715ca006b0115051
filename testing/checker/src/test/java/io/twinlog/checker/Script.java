package io.twinlog.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.History;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Space;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Transaction;
import io.twinlog.checker.history.Verdict;
import java.util.List;

/** Writes small histories by hand. Calls follow one another in time, unless they are made to overlap. */
abstract class Script {
    static final Key X = new Key(Space.MEMORY, 0, 0);
    static final Key Y = new Key(Space.MEMORY, 0, 1);
    static final Key D = new Key(Space.DISK, 0, 0);

    final History history = new History();
    long now;
    private boolean overlapping;

    void overlapFromHere() {
        overlapping = true;
    }

    /** The version is {@code EPOCH.POSITION}, or an epoch alone. */
    Call call(Verdict verdict, String version) {
        now += overlapping ? 0 : 10;
        return new Call(now, now + 5, verdict, stamp(version));
    }

    static Stamp stamp(String version) {
        int dot = version.indexOf('.');
        return dot < 0
                ? Stamp.epochOnly(Long.parseLong(version))
                : new Stamp(Long.parseLong(version.substring(0, dot)), Long.parseLong(version.substring(dot + 1)));
    }

    void add(Verdict verdict, String version, Operation... operations) {
        history.add(new Transaction(0, Transaction.Style.ONE_SHOT, call(verdict, version), List.of(operations)));
    }

    void commit(String version, Operation... operations) {
        add(Verdict.COMMITTED, version, operations);
    }

    static Operation read(Key key, int... found) {
        return new Operation.Read(key, Elements.of(found));
    }

    static Operation append(Key key, int element, int... found) {
        return new Operation.Append(key, element, Elements.of(found));
    }

    static Operation tryAppend(Key key, int element) {
        return new Operation.Append(key, element, null);
    }

    static Operation delete(Key key, int... found) {
        return new Operation.Delete(key, Elements.of(found));
    }

    void passes() {
        assertThat(Checker.check(history).anomalies()).isEmpty();
    }

    void shows(Anomaly.Kind kind, int witnessSize) {
        assertThat(Checker.check(history).anomalies())
                .filteredOn(anomaly -> anomaly.kind() == kind)
                .as(Checker.check(history).toString())
                .singleElement()
                .satisfies(anomaly -> assertThat(anomaly.witness()).hasSize(witnessSize));
    }
}
