package io.twinlog.broker;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Questions.Answer;
import io.twinlog.client.Lease;
import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Standing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a device's {@link Receipts} from each of its connections to the next.
 *
 * <p>They have one owner at a time. A connection that closes leaves them in its row of {@link Sessions}. The next one may come before that, so it {@linkplain
 * Questions asks} the brokers where the device has just been. It then takes them out of the row, since it may die after the device has
 * released them. That write also keeps out whatever an earlier connection leaves later. See journal/one-live-session.md.
 */
final class Handovers {
    /** Minutes of refusals, or hours of calls that time out. */
    private static final int MOST_RETRIES = 1000;

    private static final CompletableFuture<Boolean> NO = CompletableFuture.completedFuture(false);

    /** One connection's turn with its device's receipts. */
    final class Turn {
        final Receipts receipts;

        private final String clientId;
        private final Version admittedAt;
        private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
        /** Completes once the receipts are filled. */
        private volatile CompletableFuture<Boolean> inherited = NO;
        /** The write that takes them out of the row. */
        private volatile CompletableFuture<?> taken = NO;

        private @Nullable CompletableFuture<?> firstTry;

        private Turn(Standing standing, Receipts receipts) {
            this.clientId = standing.clientId();
            this.admittedAt = standing.admittedAt();
            this.receipts = receipts;
        }

        /**
         * Fills the receipts, once the device's earlier connections have left theirs or their brokers have lost their leases. It fails
         * if a live one has not done so in time, since the device might then have a message published twice.
         *
         * @param admitted the row's text of them, as the admission read it
         * @param writesBefore the {@link #writes} when the admission was sent
         * @param elsewhere the other brokers that may still have a connection of the device
         * @return whether they must be taken out of the row, since it has some or a straggler may yet leave some
         */
        CompletableFuture<Boolean> inherit(
                Lease lease, String admitted, long writesBefore, Collection<String> elsewhere) {
            Twinlog db = broker.db();
            CompletableFuture<Boolean> hasLapsed = wasLapse(broker.name(), askOwn(db, clientId, admittedAt));
            for (String other : elsewhere) {
                hasLapsed = hasLapsed.thenCombine(
                        wasLapse(other, broker.questions().askForReceipts(lease, other, clientId, admittedAt)),
                        Boolean::logicalOr);
            }
            inherited = hasLapsed.thenCompose(lapsed -> (!elsewhere.isEmpty() || writes() != writesBefore
                            ? db.reads()
                                    .getAsync(Sessions.tableOf(tables), with("client", clientId))
                                    .thenApply(row -> row.map(found -> receiptsIn(found, History.of(db)))
                                            .orElse(""))
                            : CompletableFuture.completedFuture(admitted))
                    .thenApply(text -> {
                        receipts.inherit(text);
                        return lapsed || !text.isEmpty();
                    }));
            return inherited;
        }

        /** Sends the write that takes them out of the row. Its end waits for that, which would otherwise erase what it leaves. */
        synchronized CompletableFuture<?> take(Supplier<CompletableFuture<?>> write) {
            requireOpen();
            taken = write.get();
            return taken;
        }

        private void requireOpen() {
            if (isStopping) {
                throw TwinlogException.of(ErrorCode.UNAVAILABLE, "the broker is stopping");
            }
        }

        /** It never fails. It completes after one try to leave the receipts, when the ID may be freed, and goes on trying. */
        synchronized CompletableFuture<?> end() {
            if (firstTry == null) {
                firstTry = tryToLeave();
            }
            return firstTry;
        }

        private CompletableFuture<?> tryToLeave() {
            return inherited
                    .handle((mustTake, error) ->
                            error == null && !receipts.text().isEmpty())
                    .thenCompose(isDue -> isDue
                            ? taken.handle((written, error) -> 0).thenCompose(this::leave)
                            : CompletableFuture.completedFuture(finish(false)));
        }

        private CompletableFuture<Boolean> leave(int failures) {
            return NO.thenCompose(now -> write(clientId, admittedAt, receipts.text()))
                    .handle((written, error) -> {
                        if (error == null
                                || failures == MOST_RETRIES
                                || broker.db().isClosed()) {
                            return finish(true);
                        }
                        broker.db().threads().backOff(failures, () -> {
                            var unused = leave(failures + 1);
                        });
                        return false;
                    });
        }

        private boolean finish(boolean mayHaveWritten) {
            if (mayHaveWritten) {
                writes.incrementAndGet();
            }
            turns.computeIfPresent(clientId, (same, all) -> {
                List<Turn> rest = new ArrayList<>(all);
                rest.remove(this);
                return rest.isEmpty() ? null : List.copyOf(rest);
            });
            return ended.complete(true);
        }
    }

    private final Broker broker;
    private final String tables;
    private final Map<String, List<Turn>> turns = new ConcurrentHashMap<>();
    private final AtomicLong writes = new AtomicLong();
    private volatile boolean isStopping;

    Handovers(Broker broker, String tables) {
        this.broker = broker;
        this.tables = tables;
    }

    /**
     * Those from before a restore count for none, since the backup may lack their release. So does text that no broker can have
     * written, so that it locks no device out.
     */
    static String receiptsIn(Row session, History present) {
        String text = Rows.text(session, "receipts");
        if (text == null
                || text.isEmpty()
                || Moment.parse(Rows.text(session, "receiptsAt"))
                        .filter(present::has)
                        .isEmpty()) {
            return "";
        }
        try {
            new Receipts().replaceWith(text);
            return text;
        } catch (Failure malformed) {
            return "";
        }
    }

    /** How many turns have left receipts. If it has changed since an admission was sent, what that read may be out of date. */
    long writes() {
        return writes.get();
    }

    /** Whether an earlier connection on this broker may leave receipts that an admission has not seen. */
    boolean mayLeaveUnseen(Standing admitted, long writesBefore) {
        return !earlierThan(admitted.clientId(), admitted.admittedAt()).isDone() || writes() != writesBefore;
    }

    /** Replaces the row's receipts, unless a later connection has taken them or has moved to another store. */
    private CompletableFuture<?> write(String clientId, Version admittedAt, String text) {
        Twinlog db = broker.db();
        Moment own = new Moment(db.clusterId(), admittedAt);
        String sessions = Sessions.tableOf(tables);
        return db.transactAsync(transaction -> transaction
                .getAsync(sessions, with("client", clientId))
                .thenApply(found -> found.filter(row -> Stream.of("receiptsAt", "begunAt")
                                .flatMap(column -> Moment.parse(Rows.text(row, column)).stream())
                                .noneMatch(theirs -> own.isBefore(theirs, own.cluster())))
                        .map(row -> transaction.update(
                                sessions,
                                with("client", clientId).and("receipts", text).and("receiptsAt", own.toString())))
                        .isPresent()));
    }

    /** It must be {@linkplain Turn#end ended}. */
    Turn begin(Standing standing, Receipts receipts) {
        Turn turn = new Turn(standing, receipts);
        turns.merge(
                turn.clientId,
                List.of(turn),
                (older, one) -> Stream.concat(older.stream(), one.stream()).toList());
        return turn;
    }

    /** Completes once this broker's earlier connections of the ID have ended. */
    CompletableFuture<?> earlierThan(String clientId, Version admittedAt) {
        return CompletableFuture.allOf(turns.getOrDefault(clientId, List.of()).stream()
                .filter(turn -> turn.admittedAt.compareTo(admittedAt) < 0)
                .map(turn -> turn.ended)
                .toArray(CompletableFuture<?>[]::new));
    }

    /** For a broker that is about to stop. Completes once all its connections have left their receipts. */
    CompletableFuture<?> endAll() {
        isStopping = true;
        return CompletableFuture.allOf(turns.values().stream().flatMap(List::stream).toList().stream()
                .map(turn -> turn.end().thenCompose(tried -> turn.ended))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Waits for this broker's own earlier connections, for up to a lease's time. */
    private CompletableFuture<Answer> askOwn(Twinlog db, String clientId, Version admittedAt) {
        CompletableFuture<Answer> answer = earlierThan(clientId, admittedAt).thenApply(ended -> Answer.DONE);
        if (!answer.isDone()) {
            db.threads().after(broker.ttl().toNanos(), () -> answer.complete(Answer.LATE));
        }
        return answer;
    }

    private static CompletableFuture<Boolean> wasLapse(String asked, CompletableFuture<Answer> answer) {
        return answer.thenApply(given -> {
            if (given == Answer.LATE) {
                throw TwinlogException.of(
                        ErrorCode.UNAVAILABLE,
                        "the broker " + asked + " has yet to say which messages of QoS 2 it took from a device's last"
                                + " connection. It may be waiting for a disk. If it hangs, stop it");
            }
            return given == Answer.LAPSED;
        });
    }
}
