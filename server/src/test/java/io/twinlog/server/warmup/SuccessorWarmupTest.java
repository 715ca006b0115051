package io.twinlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.ClusterStatus.Contact;
import io.twinlog.cluster.ClusterStatus.Role;
import io.twinlog.cluster.ClusterStatus.SeatStatus;
import io.twinlog.cluster.LinkStatus;
import io.twinlog.server.warmup.SuccessorWarmup.Reason;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuccessorWarmupTest {
    private static final int SEATS = 5;

    @ParameterizedTest
    @CsvSource({
        "n1, 5, true, HEIR",
        "n1, 5, false, NONE",
        "n1, 3, true, NONE",
        "n1, 3, false, NONE",
        "n1, 2, false, SURVIVOR",
        "n1, 2, true, SURVIVOR",
        "replica, 0, false, NONE"
    })
    void aNodeWarmsUpOnlyIfItMayLeadAndNoCommitNeedsIt(String node, int heard, boolean isHeir, Reason expected) {
        List<SeatStatus> seats = IntStream.rangeClosed(1, SEATS)
                .mapToObj(number -> new SeatStatus(
                        "n" + number,
                        "",
                        number <= heard ? Contact.HEARD : Contact.REFUSING,
                        Role.VOTER,
                        0,
                        Role.VOTER,
                        0,
                        0))
                .toList();
        ClusterStatus.Log log = new ClusterStatus.Log(null, 1, 1, 1, 1);
        boolean mayLoseOne = heard - 1 > SEATS / 2;
        ClusterStatus status = new ClusterStatus(
                node,
                1,
                true,
                1,
                0,
                "",
                "",
                List.of(),
                log,
                log,
                seats,
                List.of(),
                mayLoseOne,
                0,
                null,
                LinkStatus.UNKNOWN);

        assertThat(SuccessorWarmup.reasonFor(status, isHeir)).isEqualTo(expected);
    }
}
