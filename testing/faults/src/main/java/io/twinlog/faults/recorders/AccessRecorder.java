package io.twinlog.faults.recorders;

import io.twinlog.checker.features.AccessChecker;
import io.twinlog.checker.features.AccessChecker.Right;
import io.twinlog.checker.features.AccessChecker.Use;
import io.twinlog.checker.features.Span;
import io.twinlog.checker.features.Validity;
import io.twinlog.client.Columns;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.faults.stage.Programs;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Adds one credential after another, and takes each away again. Meanwhile the newest tokens try what they may and what they
 * may not, on every seat, over old connections and new ones.
 */
final class AccessRecorder implements Recorder {
    private static final String READABLE = "access_readable";
    private static final String WRITABLE = "access_writable";
    private static final List<String> TABLES = List.of(READABLE, WRITABLE, "access_closed");
    private static final List<String> GRANTED = List.of("read:" + READABLE, "read:" + WRITABLE, "write:" + WRITABLE);
    private static final Columns KEY = Columns.with("id", 1);
    private static final int TOKENS_IN_USE = 3;
    private static final int CALLERS = 4;

    private record Holder(String credential, Twinlog client) {}

    private final Context context;
    private final Operator operator;
    private final Map<Right, Validity> rights = new ConcurrentHashMap<>();
    private final Queue<Use> uses = new ConcurrentLinkedQueue<>();
    private final Queue<Holder> holders = new ConcurrentLinkedQueue<>();
    private final AtomicInteger denials = new AtomicInteger();
    private int added;
    private int withdrawn;

    AccessRecorder(Context context) {
        this.context = context;
        operator = context.operator();
        TABLES.forEach(table ->
                operator.root().tables().create(TableBuilder.memoryTable(table).key("id", ColumnType.INT64)));
        for (int i = 0; i < CALLERS; i++) {
            context.loops().repeat(40, this::call);
        }
        // So that even the shortest run has something to judge.
        addAndWithdraw();
        context.loops().repeat(4_000, this::addAndWithdraw);
    }

    private Twinlog connect(String credential) {
        return operator.options(credential).timeout(Duration.ofSeconds(1)).connect();
    }

    private void addAndWithdraw() {
        String name = "guest" + added++;
        long start = context.now();
        if (!operator.tryToAddCredential(name, "read:" + READABLE + ",write:" + WRITABLE)) {
            return;
        }
        Validity validity = Validity.from(new Span(start, context.now()));
        GRANTED.forEach(action -> rights.put(new Right(name, action), validity));
        holders.add(new Holder(name, connect(name)));
        if (holders.size() > TOKENS_IN_USE) {
            holders.remove().client().close();
        }
        context.loops().pause(6_000);

        start = context.now();
        List<String> lost = switch (context.random().nextInt(3)) {
            case 0 -> withdraw(GRANTED, "credentials", "revoke", name);
            case 1 ->
                withdraw(GRANTED, "credentials", "rotate", name, "--retire", "--to=" + operator.file("unused.token"));
            default -> withdraw(GRANTED.subList(1, GRANTED.size()), "credentials", "grant", name, GRANTED.getFirst());
        };
        Validity ended = validity.until(new Span(start, context.now()));
        lost.forEach(action -> rights.put(new Right(name, action), ended));
    }

    /** Repeats the command until every node has confirmed it. Returns those rights, or none if the run ended first. */
    private List<String> withdraw(List<String> actions, String... command) {
        do {
            Programs.Exit exit = operator.run(command);
            if (exit.code() == 0 || exit.output().contains("every node has confirmed that")) {
                withdrawn++;
                return actions;
            }
        } while (context.loops().pause(1_000));
        return List.of();
    }

    private void call() {
        List<Holder> present = List.copyOf(holders);
        if (present.isEmpty()) {
            return;
        }
        Holder holder = context.anyOf(present);
        if (context.random().nextInt(100) > 0) {
            callAs(holder);
        } else {
            try (Twinlog fresh = connect(holder.credential())) {
                callAs(new Holder(holder.credential(), fresh));
            }
        }
    }

    private void callAs(Holder holder) {
        String node = context.anyOf(context.stage().addresses());
        String table = context.anyOf(TABLES);
        boolean writes = context.random().nextInt(3) == 0;
        Twinlog db = holder.client().onNode(node);
        long start = context.now();
        try {
            var _ = writes
                    ? db.put(table, KEY)
                    : context.anyOf(List.of(db.reads(), db.staleReads())).get(table, KEY);
            Right right = new Right(holder.credential(), (writes ? "write:" : "read:") + table);
            uses.add(new Use(right, node, new Span(start, context.now())));
        } catch (TwinlogException e) {
            if (e.code() == ErrorCode.FORBIDDEN || e.code() == ErrorCode.UNAUTHENTICATED) {
                denials.incrementAndGet();
            }
        }
    }

    @Override
    public Judgement judge() {
        holders.forEach(holder -> holder.client().close());
        List<String> problems = new ArrayList<>(AccessChecker.check(rights, uses));
        if (uses.isEmpty() || denials.get() == 0 || withdrawn == 0) {
            problems.add("the record has too little to judge");
        }
        return new Judgement(
                "%,d calls served and %,d denied, %d withdrawals".formatted(uses.size(), denials.get(), withdrawn),
                problems);
    }
}
