package io.twinlog.cluster.roles;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.disklog.Era;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.PeerMessage.ChangeSeats;
import io.twinlog.cluster.messages.PeerMessage.DeclareLost;
import io.twinlog.cluster.messages.PeerMessage.Order;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Submits an operator's commands about seats, and words their answers. */
public final class SeatCommands {
    private static final Duration DECLARE_LOST_LIMIT = Duration.ofSeconds(5);
    private static final Duration CHANGE_SEATS_LIMIT = Duration.ofSeconds(60);

    private final ClusterContext context;
    private final Participant participant;

    SeatCommands(ClusterContext context, Participant participant) {
        this.context = context;
        this.participant = participant;
    }

    public void declareLost(List<String> seats, Consumer<AdminResult> done) {
        declareLost(seats, 0, done);
    }

    /**
     * Takes the operator's word that silent seats have lost their memory. If that loses the majority, the epoch ends.
     *
     * @param epochAbove the highest epoch that the operator knows to have been used, or zero
     */
    public void declareLost(List<String> seats, long epochAbove, Consumer<AdminResult> done) {
        long epoch = context.config().epoch().number();
        order(new DeclareLost(context.newId(), epoch, seats, epochAbove), DECLARE_LOST_LIMIT, result -> {
            long reached = context.config().epoch().number();
            boolean namedEpochGoesOn = reached == epochAbove && reached == epoch;
            if (result.done() && reached <= epochAbove && !namedEpochGoesOn) {
                done.accept(new AdminResult(
                        false, true, "the cluster went on before it heard of --epoch-above, in epoch " + reached));
                return;
            }
            if (result.done() && hasBegunEraSince(epoch)) {
                done.accept(
                        new AdminResult(
                                true,
                                result.message()
                                        + ". If the cluster has credentials, only the root token works until you run 'twinlog credentials confirm'"));
                return;
            }
            if (!result.done() && !context.config().hasMajority(seat -> !seats.contains(seat))) {
                done.accept(
                        new AdminResult(
                                false,
                                "the other seats are no majority, so they cannot go on. Bring seats back, or see: twinlog recover"));
                return;
            }
            done.accept(withStatus(result));
        });
    }

    private boolean hasBegunEraSince(long epoch) {
        return context.config().epoch().number() > epoch
                && context.config().epoch().cause().equals(Era.CAUSE);
    }

    /** Takes the operator's word that this node's side of a fork is the one to keep. */
    public AdminResult prevail() {
        return participant instanceof SeatedNode node && node.disk.rivalHistories.prevail()
                ? new AdminResult(
                        true,
                        "the side with the seats "
                                + String.join(", ", context.config().allSeats())
                                + " goes on. The other side's nodes exit, and keep their files")
                : new AdminResult(false, "this node waits for no choice between two histories");
    }

    /** Makes these the cluster's seats. New ones must be running. A known name with a new address moves that seat. */
    public void changeSeats(List<Seat> seats, Consumer<AdminResult> done) {
        changeSeats(Seat.names(context.newestConfig().seats()), seats, List.of(), done);
    }

    /**
     * @param from the seats that the list was worked out from. The order fails if another has changed them since
     * @param staying those that keep their addresses, whatever the list says
     */
    public void changeSeats(List<String> from, List<Seat> seats, List<String> staying, Consumer<AdminResult> done) {
        List<Seat> checked;
        try {
            checked = Seat.checkedList(seats);
        } catch (IllegalArgumentException invalid) {
            done.accept(new AdminResult(false, String.valueOf(invalid.getMessage())));
            return;
        }
        order(
                new ChangeSeats(context.newId(), from.stream().sorted().toList(), checked, staying),
                CHANGE_SEATS_LIMIT,
                result -> done.accept(withStatus(result)));
    }

    private void order(Order order, Duration timeLimit, Consumer<AdminResult> done) {
        if (participant instanceof SeatedNode node && order instanceof DeclareLost lost) {
            node.orders.add(
                    order,
                    () -> lost.seats().stream().anyMatch(new DiskWaits(context, node)::waitsFor),
                    timeLimit,
                    done);
        } else if (participant instanceof SeatedNode node && context.founded()) {
            node.orders.add(order, () -> false, timeLimit, done);
        } else {
            done.accept(new AdminResult(false, "give this order to a node that has a seat in a running cluster"));
        }
    }

    private AdminResult withStatus(AdminResult result) {
        String wait = result.done() ? "" : participant.waitingFor();
        return wait.isEmpty()
                ? result
                : new AdminResult(false, result.underWay(), result.message() + ". Status: " + wait);
    }
}
