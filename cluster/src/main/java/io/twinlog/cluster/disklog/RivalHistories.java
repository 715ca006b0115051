package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.cluster.messages.Lineage.Mark;
import io.twinlog.cluster.messages.Rivalries;
import io.twinlog.cluster.messages.Rivalries.Verdict;
import io.twinlog.ports.NodeLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;

/**
 * Decides between two histories that have both changed their seats. Their logs cannot tell which is intact, so a side gives
 * way only to a <em>verdict</em>. A node gives one if it saw a disk of the other side hold what that disk has now forgotten,
 * and an operator may give one. Verdicts spread by gossip. Only a side that has the higher one has a lock manager.
 */
public final class RivalHistories {
    private static final Logger LOG = NodeLog.of(RivalHistories.class);
    private static final int PROVEN = 1;
    private static final int MOST_VERDICTS = 8;
    private static final Comparator<Mark> BY_PLACE =
            Comparator.comparingLong(Mark::index).thenComparingInt(Mark::fingerprint);
    private static final Comparator<Verdict> LATEST_FIRST = Comparator.comparing(Verdict::loser, BY_PLACE)
            .thenComparing(Verdict::winner, BY_PLACE)
            .thenComparingInt(Verdict::rank)
            .reversed();

    private final ClusterContext context;
    private final Peers peers;
    private final Witness witness;
    /** By seat, when a rival that is still heard was first seen to follow a leader. */
    private final Map<String, Long> workingSince = new HashMap<>();

    private List<Verdict> verdicts = List.of();
    private long lastVerdictAt;
    private List<Mark> undecided = List.of();
    private String obstacle = "";

    RivalHistories(ClusterContext context, Peers peers, Witness witness) {
        this.context = context;
        this.peers = peers;
        this.witness = witness;
    }

    public Rivalries report() {
        return new Rivalries(verdicts, undecided);
    }

    /** Whether this side must have no lock manager. */
    public boolean waits() {
        return !obstacle.isEmpty();
    }

    /** What this side waits for; empty if it does not. */
    public String obstacle() {
        return obstacle;
    }

    /** Takes the operator's word that this side is to go on. Returns false if it waits for none. */
    public boolean prevail() {
        List<Mark> losers = Stream.concat(undecidedOnOurSide(), victors()).toList();
        int rank = 1 + verdicts.stream().mapToInt(Verdict::rank).reduce(PROVEN, Math::max);
        adopt(losers.stream().map(loser -> new Verdict(context.history().seating(), loser, rank)));
        context.requestReview();
        return !losers.isEmpty();
    }

    void review() {
        List<Peer> heard =
                peers.heard().stream().filter(Peer::hasOurBootstrapConfig).toList();
        List<Peer> rivals = heard.stream().filter(Peer::isRival).toList();
        workingSince.keySet().retainAll(rivals.stream().map(rival -> rival.seat).toList());
        rivals.stream()
                .filter(rival -> rival.standing().diskCaughtUp())
                .forEach(rival -> workingSince.putIfAbsent(rival.seat, context.now()));
        adopt(Stream.concat(
                heard.stream().flatMap(peer -> peer.report().rivalries().verdicts().stream()),
                rivals.stream()
                        .filter(rival -> rankOf(context.history(), lineageOf(rival)) == 0)
                        .filter(this::wentBack)
                        .map(rival -> new Verdict(
                                context.history().seating(), lineageOf(rival).seating(), PROVEN))));
        // Neither side serves while a verdict may still be on its way, since either may turn out to have lost.
        undecided = rivals.stream()
                .filter(rival -> workingSince.containsKey(rival.seat) && leadOver(rival) == 0)
                .map(rival -> lineageOf(rival).seating())
                .distinct()
                .toList();
        String before = obstacle;
        obstacle = findObstacle();
        if (waits() && !obstacle.equals(before)) {
            LOG.warn("The cluster waits: {}", obstacle);
        }
    }

    boolean mustGiveWayTo(Peer rival) {
        return rival.standing().diskCaughtUp() && hasHadItsSay(rival) && leadOver(rival) < 0;
    }

    private String findObstacle() {
        boolean open = undecidedOnOurSide().findAny().isPresent();
        if (!open && victors().findAny().isEmpty()) {
            return "";
        }
        return "the cluster's history has forked, and both sides have changed their seats. "
                + (open ? "Nothing shows which is intact" : "This side has been overruled")
                + ". To keep this side, with the seats "
                + String.join(", ", context.config().allSeats())
                + ", and stop the other, run: twinlog seats prevail --connect "
                + context.settings.self().address();
    }

    /**
     * Verdicts need time to spread. Otherwise both sides could give way. And the node that the sides meet
     * in could exit before the rest of its side knew to stop.
     */
    private boolean hasHadItsSay(Peer rival) {
        long since = Math.max(lastVerdictAt, workingSince.getOrDefault(rival.seat, context.now()));
        return context.now() - since >= context.intervals.patience();
    }

    private int leadOver(Peer rival) {
        return rankOf(context.history(), lineageOf(rival)) - rankOf(lineageOf(rival), context.history());
    }

    /** That of the highest verdict for one history against another, or zero. */
    private int rankOf(Lineage winner, Lineage loser) {
        return verdicts.stream()
                .filter(verdict -> winner.hasSeating(verdict.winner()) && loser.hasSeating(verdict.loser()))
                .mapToInt(Verdict::rank)
                .reduce(0, Math::max);
    }

    /** The histories that have overruled ours, and that ours has not overruled since. They need not be heard. */
    private Stream<Mark> victors() {
        return verdicts.stream()
                .filter(lost -> context.history().hasSeating(lost.loser()))
                .filter(lost -> verdicts.stream()
                        .noneMatch(
                                won -> won.rank() > lost.rank() && won.loser().equals(lost.winner())))
                .map(Verdict::winner);
    }

    private Stream<Mark> undecidedOnOurSide() {
        return Stream.concat(
                undecided.stream(),
                peers.present().stream().flatMap(peer -> peer.report().rivalries().undecided().stream()));
    }

    /**
     * A disk that has given way is in no group, and proves nothing by that. Nor does a disk that was put forward again, from
     * our history to a side that {@linkplain Lineage#ranOnLongerThan ran on} while ours was reset.
     */
    private boolean wentBack(Peer rival) {
        return rival.standing().diskPhase().inGroup()
                && witness.sawMoreOf(rival)
                && !lineageOf(rival).ranOnLongerThan(context.history());
    }

    private void adopt(Stream<Verdict> found) {
        List<Verdict> known = Stream.concat(verdicts.stream(), found)
                .distinct()
                .sorted(LATEST_FIRST)
                .limit(MOST_VERDICTS)
                .toList();
        if (!known.equals(verdicts)) {
            verdicts = known;
            lastVerdictAt = context.now();
        }
    }

    private static Lineage lineageOf(Peer rival) {
        return Objects.requireNonNull(rival.lastBeacon()).lineage();
    }
}
