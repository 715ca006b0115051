package io.twinlog.workload;

import static io.twinlog.workload.ListTables.SLOTS;

import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Space;
import io.twinlog.workload.WorkloadSettings.Feature;
import java.util.ArrayList;
import java.util.List;

/** Chooses steps. All actors crowd on one bucket, so that they conflict, and move on before its lists grow long. */
final class Planner {
    private static final int APPENDS_PER_BUCKET = 80;
    private static final int MOST_STEPS = 4;

    private final Context context;
    private int appends;

    Planner(Context context) {
        this.context = context;
    }

    int buckets() {
        return appends / APPENDS_PER_BUCKET + 1;
    }

    /** Half of the transactions that write keep off the disk, which puts one-shot ones on the fast path. */
    List<Intent> plan(boolean writes) {
        boolean writesDisk = context.oneIn(2);
        List<Intent> intents = new ArrayList<>();
        for (int left = 1 + context.random.nextInt(MOST_STEPS); left > 0; left--) {
            Key key = anyKey();
            boolean writable = writes && (writesDisk || key.space() != Space.DISK) && !writes(intents, key);
            intents.add(writable && !context.oneIn(3) ? write(key) : read(key));
        }
        return intents;
    }

    static boolean writes(List<Intent> intents, Key key) {
        return intents.contains(new Intent.Append(key)) || intents.contains(new Intent.Delete(key));
    }

    /** Now and then an old one, which no cache holds. */
    Key anyKey() {
        int bucket = context.oneIn(20) ? context.random.nextInt(buckets()) : buckets() - 1;
        Space space = context.oneIn(3) ? Space.DISK : context.oneIn(3) ? Space.HASHED : Space.MEMORY;
        return new Key(space, bucket, context.random.nextInt(SLOTS));
    }

    private Intent write(Key key) {
        if (context.oneIn(6)) {
            return new Intent.Delete(key);
        }
        appends++;
        return new Intent.Append(key);
    }

    private Intent read(Key key) {
        if (context.oneIn(2)) {
            return new Intent.Get(key);
        } else if (context.settings.has(Feature.INDEXES) && context.oneIn(2)) {
            return new Intent.Tagged(key.space(), key.bucket(), context.random.nextInt(2));
        } else if (context.oneIn(2)) {
            return new Intent.Range(key.space(), key.bucket(), 0, SLOTS);
        }
        return new Intent.Range(key.space(), key.bucket(), key.slot(), context.random.nextInt(key.slot(), SLOTS) + 1);
    }
}
