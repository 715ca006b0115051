package io.twinlog.cluster.roles;

import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.NodeReport;
import java.util.Map;

/** Judges whether some seats could go on with no others. */
final class Survivors {
    private Survivors() {}

    /** Whether one of them is in touch with enough of the rest to be elected. The reports are by seat. */
    static boolean canElect(ClusterConfig config, Map<String, NodeReport> reports) {
        return reports.keySet().stream()
                .anyMatch(candidate -> config.hasMajority(seat -> seat.equals(candidate)
                        || (hears(reports, candidate, seat) && hears(reports, seat, candidate))));
    }

    private static boolean hears(Map<String, NodeReport> reports, String listener, String seat) {
        NodeReport report = reports.get(listener);
        return report != null
                && report.testimony().heard().stream()
                        .anyMatch(process -> process.seat().equals(seat));
    }
}
