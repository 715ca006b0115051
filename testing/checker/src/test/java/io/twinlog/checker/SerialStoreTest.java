package io.twinlog.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.Downtime;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.History;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Seating;
import io.twinlog.checker.history.Space;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Transaction;
import io.twinlog.checker.history.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A plain map that runs one transaction at a time keeps every promise, whatever its clients fail to learn. */
class SerialStoreTest {
    private static final int SLOTS = 3;

    @Test
    void noFalseAlarmWhenManyOutcomesAreInDoubt() {
        for (int seed = 0; seed < 3_000; seed++) {
            Report report = Checker.check(new Store(seed, 5, 0).run(150));
            assertThat(report.anomalies()).as("seed " + seed).isEmpty();
        }
    }

    @Test
    void aStoreThatDropsOneWriteInTwentyIsAlwaysCaught() {
        for (int seed = 0; seed < 200; seed++) {
            assertThat(Checker.check(new Store(seed, 50, 20).run(500)).passed())
                    .as("seed " + seed)
                    .isFalse();
        }
    }

    @Test
    void millionsOfOperations() {
        Report report = Checker.check(new Store(1, 1_000, 0).run(850_000));
        assertThat(report.operations()).isGreaterThan(2_000_000);
        assertThat(report.anomalies()).isEmpty();
    }

    private static final class Store {
        private final SplittableRandom random;
        private final int doubtOneIn;
        private final int dropOneIn;
        private final History history = new History();
        private final Map<Key, Elements> rows = new HashMap<>();
        private long now = 1_000;
        private long epoch = 1;
        private long position;
        private int elements;

        Store(int seed, int doubtOneIn, int dropOneIn) {
            this.random = new SplittableRandom(seed);
            this.doubtOneIn = doubtOneIn;
            this.dropOneIn = dropOneIn;
        }

        History run(int transactions) {
            history.add(new Seating(List.of("n1"), 0, Long.MAX_VALUE));
            for (int i = 0; i < transactions; i++) {
                now += 10;
                if (random.nextInt(transactions / 2) == 0) {
                    history.add(new Downtime("n1", now - 5, now - 4));
                    rows.keySet().removeIf(key -> !key.space().survivesReset());
                    epoch++;
                    position = 0;
                }
                transact(i / 100);
            }
            return history;
        }

        private void transact(int bucket) {
            Map<Key, Elements> written = new HashMap<>();
            List<Operation> operations = new ArrayList<>();
            for (int left = 1 + random.nextInt(4); left > 0; left--) {
                Space space = random.nextBoolean() ? Space.DISK : Space.MEMORY;
                operations.add(step(new Key(space, bucket, random.nextInt(SLOTS)), written));
            }
            Verdict verdict = random.nextInt(doubtOneIn) > 0
                    ? Verdict.COMMITTED
                    : Verdict.values()[random.nextInt(Verdict.values().length)];
            boolean exact = verdict == Verdict.COMMITTED && random.nextInt(doubtOneIn) > 0;
            verdict = verdict == Verdict.ERASED ? Verdict.UNKNOWN : verdict;
            if (verdict == Verdict.COMMITTED || (verdict == Verdict.UNKNOWN && random.nextBoolean())) {
                position += written.isEmpty() ? 0 : 1;
                if (dropOneIn == 0 || random.nextInt(dropOneIn) > 0) {
                    rows.putAll(written);
                }
            }
            Stamp stamp = exact ? new Stamp(epoch, position) : Stamp.epochOnly(verdict.observes() ? epoch : 0);
            Call call = new Call(now - random.nextInt(60), now + random.nextInt(60), verdict, stamp);
            history.add(new Transaction(
                    0, Transaction.Style.ONE_SHOT, call, verdict.observes() ? operations : unanswered(operations)));
        }

        private Operation step(Key key, Map<Key, Elements> written) {
            Elements found = get(key, written);
            int choice = random.nextInt(written.containsKey(key) ? 4 : 0, 8);
            if (choice < 3) {
                written.put(key, found.plus(++elements));
                return new Operation.Append(key, elements, found);
            } else if (choice == 3) {
                written.put(key, Elements.ABSENT);
                return new Operation.Delete(key, found);
            } else if (choice < 6) {
                return new Operation.Read(key, found);
            }
            int tag = random.nextInt(2);
            Map<Integer, Elements> scanned = new HashMap<>();
            for (int slot = 0; slot < SLOTS; slot++) {
                Elements list = get(new Key(key.space(), key.bucket(), slot), written);
                if (!list.isEmpty() && (choice == 6 || Operation.tagOf(list.last()) == tag)) {
                    scanned.put(slot, list);
                }
            }
            return choice == 6
                    ? new Operation.Range(key.space(), key.bucket(), 0, SLOTS, scanned)
                    : new Operation.Tagged(key.space(), key.bucket(), SLOTS, tag, scanned);
        }

        private Elements get(Key key, Map<Key, Elements> written) {
            return written.getOrDefault(key, rows.getOrDefault(key, Elements.ABSENT));
        }

        private static List<Operation> unanswered(List<Operation> operations) {
            List<Operation> writes = new ArrayList<>();
            for (Operation operation : operations) {
                if (operation instanceof Operation.Append append) {
                    writes.add(new Operation.Append(append.key(), append.element(), null));
                } else if (operation instanceof Operation.Delete delete) {
                    writes.add(new Operation.Delete(delete.key(), null));
                }
            }
            return writes;
        }
    }
}
