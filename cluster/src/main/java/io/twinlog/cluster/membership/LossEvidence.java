package io.twinlog.cluster.membership;

import io.twinlog.cluster.messages.Testimony;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Looks for one instant at which too few seats were up for the memory group to have a majority. Each seat gives a stretch
 * of our own time in which it was certainly not up, and the stretches must overlap: adding up seats that were down at
 * different times would take a rolling restart for a loss. Neither silence nor a refused connection gives a stretch.
 */
public final class LossEvidence {
    private record NotUp(String seat, long from, long until, String how) {}

    private final ClusterContext context;
    private final Peers peers;
    private final Supplier<Testimony> ownTestimony;
    private final SeatDowntime downtime;
    private long memoryLedAt;

    public LossEvidence(ClusterContext context, Peers peers, Supplier<Testimony> ownTestimony) {
        this.context = context;
        this.peers = peers;
        this.ownTestimony = ownTestimony;
        this.downtime = new SeatDowntime(context, peers);
        this.memoryLedAt = context.now();
    }

    /** Call this regularly on every node, since any may come to lead the disk log. */
    public void noteMemoryLeader(boolean knownHere) {
        if (knownHere
                || peers.present().stream()
                        .anyMatch(peer -> peer.inOurEpoch() && peer.report().memoryLed())) {
            memoryLedAt = context.now();
        }
    }

    /**
     * The cause of the loss in words, or null if there is no proof of one.
     *
     * @param declared silent seats that an operator says are lost
     */
    public @Nullable String find(boolean selfUp, List<String> declared) {
        List<NotUp> stretches = new ArrayList<>();
        if (!selfUp && !context.config().names(context.process)) {
            stretches.add(new NotUp(context.name(), context.startedAt, context.now(), "restarted"));
        }
        for (SeatDowntime.Vacancy vacancy : downtime.find(ownTestimony.get())) {
            stretches.addFirst(new NotUp(vacancy.seat(), vacancy.from(), vacancy.until(), "died"));
        }
        peers.seated().forEach(peer -> addStretches(peer, declared, stretches));
        for (NotUp candidate : stretches) {
            long instant = candidate.until();
            Map<String, String> lost = new TreeMap<>();
            stretches.stream()
                    .filter(stretch -> stretch.from() <= instant && instant <= stretch.until())
                    .forEach(stretch -> lost.put(stretch.seat(), stretch.how()));
            if (instant >= context.configSince() && !context.config().hasMajority(seat -> !lost.containsKey(seat))) {
                return describe(lost);
            }
        }
        return null;
    }

    private void addStretches(Peer peer, List<String> declared, List<NotUp> stretches) {
        long now = context.now();
        // A process that is up stays up. So one that we had heard from before we asked was not up at any time between.
        if (peer.lastBeacon() != null
                && !peer.up()
                && peer.standing().epoch() <= context.config().epoch().number()) {
            stretches.add(new NotUp(peer.seat, peer.firstHeardAt(), peer.answeredAfter(), "restarted"));
        }
        if (peer.heard()) {
            return;
        }
        if (declared.contains(peer.seat)) {
            stretches.add(new NotUp(peer.seat, Peer.NEVER, now, "declared lost"));
        } else if (lasted(peer.heardAt(), context.settings.loss().afterSilence())) {
            stretches.add(new NotUp(peer.seat, peer.heardAt(), now, "stayed silent"));
        }
    }

    private boolean lasted(long since, Duration required) {
        return !required.isZero()
                && Duration.ofNanos(context.now() - Math.max(since, memoryLedAt))
                                .compareTo(required)
                        >= 0;
    }

    private static String describe(Map<String, String> lost) {
        Map<String, List<String>> seatsByCause = new TreeMap<>();
        lost.forEach((seat, how) ->
                seatsByCause.computeIfAbsent(how, _ -> new ArrayList<>()).add(seat));
        return seatsByCause.entrySet().stream()
                .map(cause -> String.join(", ", cause.getValue()) + " " + cause.getKey())
                .collect(Collectors.joining("; ", "the memory group lost its majority: ", ""));
    }
}
