package io.twinlog.cluster.roles;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.PeerMessage.ChangeSeats;
import io.twinlog.cluster.messages.PeerMessage.DeclareLost;
import io.twinlog.cluster.messages.PeerMessage.Order;
import io.twinlog.cluster.messages.PeerMessage.OrderReply;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The operator's orders that this node has taken. Each is repeated until it is finished or its time is up. */
final class AdminOperations {
    private static final int MAX_ORDERS = 16;

    private static final class Pending {
        Order order;
        /** Whether it is a declaration that disks are waiting for. Such a one is finished when the cluster serves. */
        boolean endsDiskWait;

        final BooleanSupplier disksWait;
        final Duration timeLimit;
        long giveUpAt;
        final Consumer<AdminResult> done;
        String obstacle = "the disk log has no leader";

        Pending(Order order, BooleanSupplier disksWait, Duration timeLimit, Consumer<AdminResult> done) {
            this.order = order;
            this.disksWait = disksWait;
            this.timeLimit = timeLimit;
            this.done = done;
        }
    }

    private final ClusterContext context;
    private final Map<Long, Pending> pending = new LinkedHashMap<>();
    private long repeatAt;

    AdminOperations(ClusterContext context) {
        this.context = context;
    }

    /** @param disksWait whether disks wait for a seat that the order declares lost. After a start they take a while to */
    void add(Order order, BooleanSupplier disksWait, Duration timeLimit, Consumer<AdminResult> done) {
        if (pending.size() >= MAX_ORDERS) {
            done.accept(new AdminResult(false, "this node is already carrying out " + MAX_ORDERS + " orders"));
            return;
        }
        Pending added = new Pending(order, disksWait, timeLimit, done);
        added.giveUpAt = context.now() + timeLimit.toNanos();
        noteDiskWait(added);
        pending.put(order.id(), added);
        noteBounds();
        repeatAt = 0;
        context.requestReview();
    }

    private void finish(Pending ended, AdminResult result) {
        pending.remove(ended.order.id());
        noteBounds();
        ended.done.accept(result);
    }

    private void noteBounds() {
        context.setOrderedEpochAbove(pending.values().stream()
                .mapToLong(next -> next.order instanceof DeclareLost lost ? lost.epochAbove() : 0)
                .reduce(0, Math::max));
    }

    private void noteDiskWait(Pending next) {
        if (!next.endsDiskWait && next.disksWait.getAsBoolean()) {
            next.endsDiskWait = true;
            next.giveUpAt = context.now() + next.timeLimit.toNanos();
        }
    }

    /** The seats that disks should no longer wait for. With no leader to carry that out, it spreads by gossip. */
    List<String> declaredLost() {
        return pending.values().stream()
                .filter(next -> next.endsDiskWait)
                .flatMap(next -> ((DeclareLost) next.order).seats().stream())
                .distinct()
                .toList();
    }

    /** Call this while one node leads both logs and no disk is known to wait. */
    void onServing() {
        for (Pending next : List.copyOf(pending.values())) {
            if (next.endsDiskWait) {
                finish(
                        next,
                        new AdminResult(
                                true,
                                "the cluster goes on without those seats, in epoch "
                                        + context.config().epoch().number()
                                        + ". If they are gone for good, remove or replace them, or the next restart of a node"
                                        + " waits for them again"));
            }
        }
    }

    void onReply(OrderReply reply) {
        Pending answered = pending.get(reply.id());
        if (answered != null
                && reply.finished()
                && !(answered.endsDiskWait && reply.result().done())) {
            finish(answered, reply.result());
        } else if (answered != null) {
            answered.obstacle = reply.result().message();
        }
    }

    /** Returns when it next has work. */
    long repeat(Consumer<Order> toLeader) {
        if (pending.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (context.now() >= repeatAt) {
            repeatAt = context.now() + context.sendingPace().heartbeat();
            for (Pending next : List.copyOf(pending.values())) {
                noteDiskWait(next);
                if (context.now() < next.giveUpAt) {
                    if (next.endsDiskWait && next.order instanceof DeclareLost lost) {
                        // When the order was given, this node may have known only an epoch from long before.
                        next.order = new DeclareLost(
                                lost.id(), context.config().epoch().number(), lost.seats(), lost.epochAbove());
                    } else if (next.order instanceof DeclareLost lost && lost.epoch() == 0) {
                        // The leader would take any epoch for the reset that the order asks for.
                        next.obstacle = "this node knew of no running cluster when it got the order";
                        continue;
                    }
                    toLeader.accept(next.order);
                } else {
                    boolean underWay = next.endsDiskWait
                            || (next.order instanceof ChangeSeats
                                    && context.config().changing());
                    finish(
                            next,
                            new AdminResult(
                                    false, underWay, "not finished in time, and safe to repeat: " + next.obstacle));
                }
            }
        }
        return repeatAt;
    }
}
