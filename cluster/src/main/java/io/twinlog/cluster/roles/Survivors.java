package io.twinlog.cluster.roles;

import io.twinlog.cluster.messages.Report;
import io.twinlog.cluster.messages.Roster;
import java.util.Map;

/** Judges whether some seats could go on with no others. */
final class Survivors {
    private Survivors() {}

    /** Whether one of them is in touch with enough of the rest to be elected. The reports are by seat. */
    static boolean canElect(Roster roster, Map<String, Report> reports) {
        return reports.keySet().stream()
                .anyMatch(candidate -> roster.hasMajority(seat -> seat.equals(candidate)
                        || (hears(reports, candidate, seat) && hears(reports, seat, candidate))));
    }

    private static boolean hears(Map<String, Report> reports, String listener, String seat) {
        Report report = reports.get(listener);
        return report != null
                && report.testimony().heard().stream()
                        .anyMatch(process -> process.seat().equals(seat));
    }
}
