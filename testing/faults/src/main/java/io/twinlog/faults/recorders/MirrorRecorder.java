package io.twinlog.faults.recorders;

import io.twinlog.checker.features.Increment.Counter;
import io.twinlog.checker.features.Increment.Table;
import io.twinlog.checker.features.MirrorChecker;
import io.twinlog.checker.features.MirrorChecker.LookUp;
import io.twinlog.checker.history.Stamp;
import io.twinlog.client.Mirror;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Value;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Looks counters up in a mirror of a disk table and in one of a memory table. */
final class MirrorRecorder implements Recorder {
    private final Context context;
    private final Counters counters;
    private final List<LookUp> lookUps = new ArrayList<>();

    MirrorRecorder(Context context, Counters counters) {
        this.context = context;
        this.counters = counters;
        context.operator().addCredential("mirror", "read:" + Counters.TABLES);
        Twinlog db = context.operator().connect("mirror");
        Map<Table, Mirror> mirrors = new EnumMap<>(Table.class);
        Stream.of(Table.DISK, Table.MEMORY).forEach(table -> mirrors.put(table, db.mirror(Counters.name(table))));
        context.loops()
                .repeat(20, () -> mirrors.forEach((table, mirror) -> Calls.attempt(() -> lookUp(table, mirror))));
    }

    private void lookUp(Table table, Mirror mirror) {
        long writer = context.random().nextInt(Counters.WRITERS);
        Stamp due = counters.acknowledgedBy(context.now() - mirror.age().toNanos());
        long epoch = mirror.version().epoch();
        long count = Counters.count(mirror.get(List.of(Value.of(writer))).orElse(null));
        if (mirror.version().epoch() == epoch) {
            lookUps.add(new LookUp(new Counter(table, writer), count, epoch, due));
        }
    }

    @Override
    public Judgement judge() {
        return new Judgement(
                "%,d look-ups".formatted(lookUps.size()),
                lookUps.isEmpty()
                        ? List.of("no look-up worked")
                        : MirrorChecker.check(counters.acknowledged(), lookUps));
    }
}
