package io.twinlog.workload;

import static io.twinlog.checker.history.LeaseEvent.NO_LEASE;

import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.LeaseEvent;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Verdict;
import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Committed;
import io.twinlog.client.Page;
import io.twinlog.client.Prepared;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import io.twinlog.workload.WorkloadSettings.Feature;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A few holders that take rows from one another, and renew, end or neglect their leases. */
final class LeaseUsers {
    private static final int HOLDERS = 3;
    private static final int ROWS = 12;
    private static final Duration TTL = Duration.ofSeconds(1);
    private static final Duration PAUSE = TTL.dividedBy(20);
    private static final int MOST_DILIGENT_TURNS = 60;

    private final Context context;
    private final String table;
    private int busy;

    LeaseUsers(Context context) {
        this.context = context;
        this.table = context.settings.tablePrefix() + "leased";
    }

    TableDefinition definition() {
        return TableBuilder.memoryTable(table)
                .key("row", ColumnType.INT64)
                .column("value", ColumnType.INT64)
                .column("leased", ColumnType.BOOL)
                .build();
    }

    void start() {
        for (int holder = 0; holder < HOLDERS; holder++) {
            Twinlog client = context.client(holder);
            busy++;
            later(() -> grant(client));
        }
    }

    boolean idle() {
        return busy == 0;
    }

    private void later(Runnable turn) {
        context.afterAbout(PAUSE, () -> {
            if (context.stopping) {
                busy--;
            } else {
                turn.run();
            }
        });
    }

    private void grant(Twinlog client) {
        context.send(() -> client.leases().grantAsync(TTL), answer -> {
            LeaseId id = answer.value();
            if (id == null) {
                context.failed(answer);
                later(() -> grant(client));
                return;
            }
            Holder holder = new Holder(client, id);
            context.history.add(
                    new LeaseEvent.Grant(Context.committed(answer, id.granted()), holder.number, TTL.toNanos()));
            later(holder::turn);
        });
    }

    /** Lists the table until no leased row is left, or patience runs out. Nobody renews by now. */
    void startSettling() {
        busy++;
        settle(context.now() + Context.PATIENCE.toNanos() / 2);
    }

    private void settle(long deadline) {
        boolean late = context.now() > deadline;
        list(context.client(0), late, clear -> {
            if (clear || late) {
                busy--;
            } else {
                context.afterAbout(PAUSE.multipliedBy(4), () -> settle(deadline));
            }
        });
    }

    /** Passes on whether the table was read and held no leased row. */
    private void list(Twinlog client, boolean settled, Consumer<Boolean> then) {
        Steps steps = new Steps();
        RangeStep scan = steps.scan(Scan.of(table));
        context.send(() -> client.runAsync(steps), answer -> {
            if (answer.value() == null) {
                context.failed(answer);
                then.accept(false);
                return;
            }
            Page page = answer.value().page(scan);
            Map<Integer, Integer> rows = new TreeMap<>();
            page.rows().forEach(row -> rows.put((int) row.getLong("row"), (int) row.getLong("value")));
            context.history.add(new LeaseEvent.Listing(Context.committed(answer, page.version()), rows, settled));
            then.accept(page.rows().stream().noneMatch(row -> row.getBoolean("leased")));
        });
    }

    /** Uses one lease until it is told that the lease has ended. */
    private final class Holder {
        final int number = context.unique();
        private final Twinlog client;
        private final LeaseId id;
        private final boolean endsIt = context.oneIn(2);
        private int diligentTurns = context.random.nextInt(MOST_DILIGENT_TURNS);

        Holder(Twinlog client, LeaseId id) {
            this.client = client;
            this.id = id;
        }

        void turn() {
            if (--diligentTurns == -1 && endsIt) {
                end();
            } else if (diligentTurns >= 0 && context.oneIn(3)) {
                renew();
            } else if (context.oneIn(3)) {
                list(client, false, _ -> later(this::turn));
            } else {
                put(!context.oneIn(6), this::noteAndGoOn);
            }
        }

        private void noteAndGoOn(LeaseEvent event) {
            context.history.add(event);
            later(event.call().verdict() == Verdict.CONDITION_FAILED ? () -> grant(client) : this::turn);
        }

        /** A write is sent along, to race with the end. */
        private void end() {
            context.send(() -> client.leases().endAsync(id), answer -> {
                Call call = answer.value() == null ? context.failed(answer) : Context.committed(answer, answer.value());
                noteAndGoOn(new LeaseEvent.End(call, number));
            });
            busy++;
            put(true, event -> {
                context.history.add(event);
                busy--;
            });
        }

        /** A renewal's answer names no epoch, so it is judged as one of the lease's own. */
        private void renew() {
            context.send(() -> client.leases().renewAsync(id), answer -> {
                Stamp stamp = Stamp.epochOnly(id.granted().epoch());
                Call call = answer.value() == null
                        ? context.failed(answer)
                        : new Call(answer.start(), answer.end(), Verdict.COMMITTED, stamp);
                noteAndGoOn(new LeaseEvent.Renew(call, number));
            });
        }

        private void put(boolean leased, Consumer<LeaseEvent> then) {
            int row = context.random.nextInt(ROWS);
            int value = context.unique();
            Steps steps = new Steps();
            RowStep put = steps.put(
                    table, Columns.with("row", row).and("value", value).and("leased", leased));
            if (leased) {
                put.lease(id);
            }
            context.send(() -> write(steps), answer -> {
                Call call = answer.value() == null ? context.failed(answer) : Context.committed(answer, answer.value());
                then.accept(new LeaseEvent.Put(call, row, value, leased ? number : NO_LEASE));
            });
        }

        /** Some writes hold their locks for a while, to race with the end of a lease and with the deletion of its rows. */
        private CompletableFuture<Version> write(Steps steps) {
            if (!context.settings.has(Feature.INTERACTIVE) || context.oneIn(2)) {
                return client.runAsync(steps).thenApply(Result::version);
            }
            Prepared program = Prepared.once(steps.toProgram());
            return client.transactAsync(
                            tx -> tx.runAsync(program, Arguments.none()).thenCompose(_ -> dawdle()))
                    .thenApply(Committed::version);
        }

        private CompletableFuture<Boolean> dawdle() {
            CompletableFuture<Boolean> over = new CompletableFuture<>();
            context.soon(() -> context.afterAbout(PAUSE, () -> over.complete(true)));
            return over;
        }
    }
}
