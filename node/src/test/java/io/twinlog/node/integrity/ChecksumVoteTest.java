package io.twinlog.node.integrity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each character is a seat's origin, and a question mark is a seat of release 0.5. */
class ChecksumVoteTest {
    @ParameterizedTest
    @CsvSource({"ab, ???", "ab, c??", "abcd, ?????", "ab, ??", "a, ??"})
    void upgradedSeatsThatAreNoMajorityDoNotOutvoteTheRest(String first, String second) {
        assertThat(winner(first, second)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"ab, ?", "abc, ??", "ab?, ??", "ab??, c", "ab, ccc"})
    void otherwiseAMajorityOfWitnessesWins(String first, String second) {
        assertThat(winner(first, second)).contains(first);
    }

    private static Optional<String> winner(String... sides) {
        ChecksumVote<String> vote = new ChecksumVote<>(String.join("", sides).length());
        for (String side : sides) {
            side.chars().forEach(origin -> vote.add(side, origin == '?' ? null : Character.toString(origin)));
        }
        return vote.winner();
    }
}
