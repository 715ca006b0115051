package io.twinlog.node.integrity;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.Logs;
import io.twinlog.ports.FeatureLevel;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Says when a lock manager compares the disk tables though nobody doubts them: soon after it takes office or a seat returns,
 * which may be with a copy, and then again and again. It serves one term of office.
 */
final class RoutineComparisons {
    private static final long LOOK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The clients that a failover or a restart has moved get back first. */
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long SHORTEST_REST_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A comparison holds a snapshot, which keeps deleted rows on the disk. */
    private static final int REST_PER_COMPARING = 4;

    private final Logs logs;
    /** Each voter's disk, by its seat. */
    private Map<String, Long> voters = Map.of();

    /** A restart can fall between two looks. */
    private Map<String, Long> processes = Map.of();

    private long lookAt = Long.MIN_VALUE;
    private long dueAt = Long.MAX_VALUE;
    private long begunAt;

    RoutineComparisons(Logs logs) {
        this.logs = logs;
    }

    /** Call it also while a comparison runs, so that it sees every seat return. */
    boolean isDue(long now) {
        if (now < lookAt || logs.featureLevel() < FeatureLevel.RELEASE_0_8) {
            return false;
        }
        lookAt = now + LOOK_PERIOD_NANOS;
        Map<String, Long> present = new TreeMap<>(logs.diskIds());
        present.keySet().retainAll(diskVoters(logs.status()));
        Map<String, Long> running = logs.processIds();
        if (!voters.entrySet().containsAll(present.entrySet())
                || !processes.entrySet().containsAll(running.entrySet())) {
            dueAt = Math.min(dueAt, now + SETTLING_NANOS);
        }
        voters = present;
        processes = running;
        return now >= dueAt && voters.size() > 1;
    }

    /** For a comparison of any kind. */
    void onBegun(long now) {
        begunAt = now;
        dueAt = Long.MAX_VALUE;
    }

    void onEnded(long now) {
        dueAt = Math.min(dueAt, now + Math.max(SHORTEST_REST_NANOS, REST_PER_COMPARING * (now - begunAt)));
    }

    static List<String> diskVoters(ClusterStatus status) {
        return status.seats().stream()
                .filter(seat -> seat.disk() == ClusterStatus.Role.VOTER || seat.disk() == ClusterStatus.Role.LEADER)
                .map(ClusterStatus.SeatStatus::name)
                .toList();
    }
}
