package io.twinlog.server.admin;

import io.twinlog.cluster.ClusterStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a node's certificate and root hashes stand.
 *
 * @param expires null without TLS
 * @param fileProblem why the files, as they now are, would stop a start; empty if they would not
 * @param troubleBySeat why a new connection to a seat fails, or why that seat could not start again
 */
public record SecurityStatus(
        @Nullable Instant expires, boolean hasExpired, String fileProblem, Map<String, String> troubleBySeat) {

    String expiredNotice() {
        return "this node's certificate expired at " + expires + "; renew it with 'twinlog certs --renew'";
    }

    /** Why a node that is up could not rejoin after a restart, or empty. A seat that is down is counted out already. */
    String restartObstacle(List<ClusterStatus.SeatStatus> seats) {
        if (hasExpired) {
            return expiredNotice();
        }
        if (!fileProblem.isEmpty()) {
            return "this node could not start again: " + fileProblem;
        }
        return troubleOf(seats.stream()
                .filter(seat -> seat.contact() == ClusterStatus.Contact.HEARD)
                .map(ClusterStatus.SeatStatus::name)
                .toList());
    }

    /** Adds the seats that turn this node away to the cluster's own reason for a wait. */
    String explain(String waitingFor) {
        return troubleBySeat.isEmpty()
                ? waitingFor
                : waitingFor + "; " + troubleOf(List.copyOf(troubleBySeat.keySet()));
    }

    private String troubleOf(List<String> seats) {
        return seats.stream()
                .filter(troubleBySeat::containsKey)
                .map(seat -> "seat " + seat + ": " + troubleBySeat.get(seat))
                .collect(Collectors.joining("; "));
    }
}
