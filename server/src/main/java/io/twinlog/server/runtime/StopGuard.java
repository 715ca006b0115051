package io.twinlog.server.runtime;

import io.twinlog.core.cluster.ClusterStatus;
import io.twinlog.core.cluster.ClusterStatus.Contact;
import io.twinlog.core.cluster.ClusterStatus.Role;
import io.twinlog.core.cluster.ClusterStatus.SeatStatus;
import io.twinlog.server.http.NodeHandle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds up a planned stop that would empty the memory tables, while there is hope that it need not. Nodes that are
 * restarted one after another with no wait between them then do the waiting themselves.
 */
final class StopGuard {
    private static final Logger LOG = LoggerFactory.getLogger(StopGuard.class);
    /** A process that has just been started takes a moment to be heard. */
    private static final Duration FOR_AN_ABSENT_SEAT = Duration.ofSeconds(8);

    private static final Duration FOR_A_JOINING_SEAT = Duration.ofSeconds(60);
    private static final long LOOK_MILLIS = 50;

    private StopGuard() {}

    static void awaitSafeMoment(NodeHandle node) {
        long start = System.nanoTime();
        for (boolean first = true; System.nanoTime() - start < patienceNow(node).toNanos(); first = false) {
            if (first) {
                LOG.warn(
                        "Stopping now would empty the memory tables, so the node waits a while for another seat to rejoin");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MILLIS));
        }
    }

    private static Duration patienceNow(NodeHandle node) {
        return node.onLoop(running -> patience(running.cluster().status()))
                .completeOnTimeout(Duration.ZERO, 2, TimeUnit.SECONDS)
                .join();
    }

    /** How long after its signal the node may still wait. With fewer than three seats, no wait could help. */
    private static Duration patience(ClusterStatus cluster) {
        List<SeatStatus> seats = cluster.seats();
        List<String> voters = seats.stream()
                .filter(StopGuard::holdsMemory)
                .map(SeatStatus::name)
                .toList();
        int majority = seats.size() / 2 + 1;
        if (seats.size() < 3 || voters.size() > majority || !voters.contains(cluster.node())) {
            return Duration.ZERO;
        }
        boolean joining = seats.stream().anyMatch(seat -> seat.contact() == Contact.HEARD && !holdsMemory(seat));
        if (voters.size() == majority) {
            return joining ? FOR_A_JOINING_SEAT : FOR_AN_ABSENT_SEAT;
        }
        // Either the majority has already gone, or a seat has just rejoined and the news is on its way. Only the second
        // is worth a wait.
        return joining ? FOR_AN_ABSENT_SEAT : Duration.ZERO;
    }

    private static boolean holdsMemory(SeatStatus seat) {
        return seat.memory() == Role.VOTER || seat.memory() == Role.LEADER;
    }
}
