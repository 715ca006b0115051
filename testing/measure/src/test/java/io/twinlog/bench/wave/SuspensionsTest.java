package io.twinlog.bench.wave;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bench.load.Findings;
import io.twinlog.protocol.Version;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuspensionsTest {
    /** A denial has the version of the last write before it, which may be the one that disabled the user. */
    @ParameterizedTest
    @CsvSource({"9,true,0", "9,false,1", "10,false,0", "15,false,0", "15,true,1", "20,false,1", "21,true,0"})
    void judgesAnAdmissionWhetherItsAnswerComesEarlyOrLate(long position, boolean allowed, int errors) {
        Findings wrong = new Findings();
        Suspensions suspensions = new Suspensions(wrong);
        suspensions.opening(1);
        suspensions.admission(1, new Version(1, position), allowed);
        suspensions.closed(1, new Version(1, 10), new Version(1, 20));
        assertThat(wrong.count()).isEqualTo(errors);

        suspensions.admission(1, new Version(1, position), allowed);
        assertThat(wrong.count()).isEqualTo(2L * errors);
    }
}
