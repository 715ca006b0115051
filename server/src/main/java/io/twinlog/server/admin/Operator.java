package io.twinlog.server.admin;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.cluster.ClusterStatus.SeatStatus;
import io.twinlog.cluster.Seat;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Version;
import io.twinlog.server.admin.AdminActions.Leases;
import io.twinlog.server.admin.AdminActions.Locks;
import io.twinlog.server.admin.AdminActions.Ordered;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An operator's requests, made through a client, for HTTP and the command line alike. */
public final class Operator {
    /** A new seat must first copy every table. */
    private static final Duration ORDER_TIMEOUT = Duration.ofMinutes(10);

    /** A declaration that is refused for this long lacks a majority, and must not lie in wait for one. */
    private static final Duration DECLARATION_TIMEOUT = Duration.ofMinutes(1);

    private static final int MOST_REPEATS = 5;

    private static final Duration SECOND_OPINION_TIMEOUT = Duration.ofSeconds(2);

    private final Twinlog client;

    public Operator(Twinlog client) {
        this.client = client;
    }

    public CompletableFuture<NodeStatus> status() {
        return ask(client, AdminActions.STATUS, "{}", NodeStatus.class);
    }

    public CompletableFuture<NodeStatus> lockManagerStatus() {
        return askLockManager(AdminActions.STATUS, NodeStatus.class);
    }

    public CompletableFuture<Locks> locks() {
        return askLockManager(AdminActions.LOCKS, Locks.class);
    }

    public CompletableFuture<Leases> leases() {
        return askLockManager(AdminActions.LEASES, Leases.class);
    }

    /** Compares the contents of all nodes, for as long as that takes. After a failover, or if a node was catching up, it begins again. */
    public CompletableFuture<VerifyReport> verify() {
        return verify(AdminActions.VERIFY, "{}", 0);
    }

    /** As {@link #verify()}, and takes this seat for right in the tables that wait. */
    public CompletableFuture<VerifyReport> verifyTrusting(String seat) {
        return verify(AdminActions.TRUST, Json.text(Records.json(Map.of("seat", seat))), 0);
    }

    private CompletableFuture<VerifyReport> verify(String action, String argument, int repeats) {
        long askedAt = System.nanoTime();
        CompletableFuture<NodeStatus> seen = status();
        // A short call comes first, since the long one would wait for a lock manager that has just died.
        CompletableFuture<NodeStatus> alive = askLockManager(AdminActions.STATUS, "{}", NodeStatus.class, seen);
        CompletableFuture<VerifyReport> asked = new Operator(client.withTimeout(ORDER_TIMEOUT))
                .askLockManager(action, argument, VerifyReport.class, alive);
        return asked.handle((report, error) ->
                        error == null ? report.cutShort() : mayPass(error, !seen.isCompletedExceptionally()))
                .thenCompose(passing -> {
                    // The call has reached its time limit, but the comparison goes on. The next call joins it.
                    if (asked.isCompletedExceptionally() && System.nanoTime() - askedAt >= ORDER_TIMEOUT.toNanos()) {
                        return verify(action, argument, repeats);
                    }
                    return passing && repeats < MOST_REPEATS
                            ? pause(repeats).thenCompose(_ -> verify(action, argument, repeats + 1))
                            : asked;
                });
    }

    private static boolean mayPass(Throwable error, boolean someNodeAnswers) {
        ErrorCode code = switch (TwinlogException.unwrap(error)) {
            case Failure own -> own.code();
            case TwinlogException answer -> answer.code();
            default -> ErrorCode.INTERNAL;
        };
        return code == ErrorCode.UNKNOWN_OUTCOME || (someNodeAnswers && code.retryable());
    }

    private static CompletableFuture<?> pause(int doublings) {
        long millis = ThreadLocalRandom.current().nextLong(100, 200) << doublings;
        return CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS));
    }

    /** Tells the node at this address that a credential changed at this version. Gives whether that is now in effect there. */
    public CompletableFuture<Boolean> obeyCredentials(String address, String name, Version change) {
        return ask(
                        client.onNode(address),
                        AdminActions.OBEYS_CREDENTIALS,
                        Json.text(Records.json(Map.of("name", name, "version", change.toString(), "address", address))),
                        AdminActions.Obeyed.class)
                .thenApply(AdminActions.Obeyed::obeyed);
    }

    /** Tells the cluster that a full backup is whole, which began so long ago. */
    public CompletableFuture<AdminActions.Reported> reportFullBackup(Duration age) {
        return report(Map.of("fullAgeMs", age.toMillis()));
    }

    /**
     * Tells the cluster that a continuous backup needs no commit up to this version.
     *
     * @param age of what it holds; null if it is only beginning
     */
    public CompletableFuture<AdminActions.Reported> reportContinuousBackup(
            long follower, Version through, @Nullable Duration age) {
        return report(
                age == null
                        ? Map.of("follower", follower, "followed", through.toString())
                        : Map.of(
                                "follower",
                                follower,
                                "followed",
                                through.toString(),
                                "continuousAgeMs",
                                age.toMillis()));
    }

    public CompletableFuture<AdminActions.DiskClock> diskClock() {
        return askLockManager(AdminActions.BACKUP_CLOCK, AdminActions.DiskClock.class);
    }

    private CompletableFuture<AdminActions.Reported> report(Map<String, Object> report) {
        return askLockManager(
                AdminActions.REPORT_BACKUP, Json.text(Records.json(report)), AdminActions.Reported.class, status());
    }

    /** Says that the wall clocks are right. Repeat it until the answer says that the disks have that. */
    public CompletableFuture<AdminActions.Confirmed> confirmClock() {
        return askLockManager(AdminActions.CONFIRM_CLOCK, AdminActions.Confirmed.class);
    }

    /** Takes {@code {"seats": [NAME, ...]}}, and optionally {@code "epochAbove"}. */
    public CompletableFuture<Ordered> declareLost(String json) {
        return ask(client.withTimeout(DECLARATION_TIMEOUT), AdminActions.DECLARE_LOST, json, Ordered.class);
    }

    /** Chooses the asked node's side of a fork. */
    public CompletableFuture<Ordered> prevail() {
        return ask(client, AdminActions.PREVAIL, "{}", Ordered.class);
    }

    /** Takes {@code {"seats": [{"name": ..., "address": ...}, ...]}}. */
    public CompletableFuture<Ordered> changeSeats(String json) {
        return ask(client.withTimeout(ORDER_TIMEOUT), AdminActions.CHANGE_SEATS, json, Ordered.class);
    }

    /**
     * Changes the seats only if they are still those of the status.
     *
     * @param gone seats that were to leave and are not there. Each must have left earlier, as when an order is repeated
     * @param staying the seats that the operator did not name
     */
    public CompletableFuture<Ordered> editSeats(
            NodeStatus seen, List<String> gone, Collection<Seat> seats, List<String> staying) {
        List<String> from = seen.seats().stream().map(SeatStatus::name).toList();
        Map<String, Object> edit = Map.of("from", from, "gone", gone, "seats", seats, "staying", staying);
        String json = Json.text(Records.json(edit));
        NodeStatus.LockManager manager = seen.lockManager();
        Twinlog asked = gone.isEmpty() || manager == null ? client : client.onNode(manager.address());
        return ask(asked.withTimeout(ORDER_TIMEOUT), AdminActions.EDIT_SEATS, json, Ordered.class);
    }

    /** A node that is cut off, or has yet to join, knows of no lock manager while the others do. */
    private CompletableFuture<NodeStatus> orFromAnotherSeat(NodeStatus first) {
        if (first.lockManager() != null) {
            return CompletableFuture.completedFuture(first);
        }
        CompletableFuture<NodeStatus> found = new CompletableFuture<>();
        var _ = CompletableFuture.allOf(first.seats().stream()
                        .map(seat -> new Operator(client.onNode(seat.address()).withTimeout(SECOND_OPINION_TIMEOUT))
                                .status()
                                .thenApply(status -> status.lockManager() != null && found.complete(status)))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> found.complete(first));
        return found;
    }

    private <T> CompletableFuture<T> askLockManager(String action, Class<T> type) {
        return askLockManager(action, "{}", type, status());
    }

    private <T> CompletableFuture<T> askLockManager(
            String action, String argument, Class<T> type, CompletableFuture<NodeStatus> seen) {
        return seen.thenCompose(this::orFromAnotherSeat).thenCompose(status -> {
            NodeStatus.LockManager manager = status.lockManager();
            if (manager == null) {
                throw ErrorCode.UNAVAILABLE.failure("there is no lock manager: " + status.waitingFor());
            }
            return ask(client.onNode(manager.address()), action, argument, type);
        });
    }

    private static <T> CompletableFuture<T> ask(Twinlog client, String action, String argument, Class<T> type) {
        return client.adminAsync(action, argument).thenApplyAsync(json -> Records.read(json, type));
    }
}
