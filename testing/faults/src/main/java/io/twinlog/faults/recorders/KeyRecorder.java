package io.twinlog.faults.recorders;

import io.twinlog.checker.features.KeyChecker;
import io.twinlog.checker.features.KeyChecker.Answer;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Sends requests with idempotency keys from several clients. Most are repeats, sent at the same moment or much later. */
final class KeyRecorder implements Recorder {
    private static final String ON_DISK = "keyed_disk";
    private static final String IN_MEMORY = "keyed_memory";
    private static final int CLIENTS = 3;
    /** A key is a time in this unit, so none is repeated after its five minutes. */
    private static final long KEY_NANOS = Duration.ofMillis(100).toNanos();

    private static final int OLDEST_REPEAT = 400;

    private final Context context;
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();

    KeyRecorder(Context context) {
        this.context = context;
        Operator operator = context.operator();
        Stream.of(TableBuilder.diskTable(ON_DISK), TableBuilder.memoryTable(IN_MEMORY))
                .forEach(table -> Counters.create(operator.root(), table));
        operator.addCredential("repeater", "write:keyed_*");
        for (int i = 0; i < CLIENTS; i++) {
            Twinlog db = operator.connect("repeater").withTimeout(Duration.ofSeconds(1 + 4L * i));
            context.loops().repeat(150, () -> Calls.attempt(() -> ask(db)));
        }
        context.stage().await(() -> !answers.isEmpty(), "no keyed request was answered");
    }

    private void ask(Twinlog db) {
        long key = context.now() / KEY_NANOS
                - (context.random().nextBoolean() ? 0 : context.random().nextInt(OLDEST_REPEAT));
        boolean onDisk = key % 2 == 0;
        Steps steps = new Steps();
        RowStep add = Counters.raise(steps, onDisk ? ON_DISK : IN_MEMORY, key);
        Result result = db.keyed("key" + key, new byte[0]).run(Prepared.once(steps.toProgram()), Arguments.none());
        answers.add(new Answer(
                key, onDisk, Counters.count(result.row(add).orElse(null)), Counters.stamp(result.version())));
    }

    @Override
    public Judgement judge() {
        Map<Long, Long> runs = new HashMap<>(Counters.read(context.operator().root(), ON_DISK));
        runs.putAll(Counters.read(context.operator().root(), IN_MEMORY));
        long keys = answers.stream().map(Answer::key).distinct().count();
        return new Judgement(
                "%,d answers for %,d keys".formatted(answers.size(), keys), KeyChecker.check(answers, runs));
    }
}
