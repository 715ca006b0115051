package io.twinlog.node.integrity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each character is a seat's origin. */
class ChecksumVoteTest {
    @ParameterizedTest
    @CsvSource({"aa, b", "ab, cd", "a, bbbb", "a, b"})
    void copiesOfOneSeatOutvoteNobody(String first, String second) {
        assertThat(winner(first, second)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"ab, c", "abc, de", "aab, c", "ab, ccc"})
    void otherwiseAMajorityOfWitnessesWins(String first, String second) {
        assertThat(winner(first, second)).contains(first);
    }

    private static Optional<String> winner(String... sides) {
        ChecksumVote<String> vote = new ChecksumVote<>(String.join("", sides).length());
        for (String side : sides) {
            side.chars().forEach(origin -> vote.add(side, Character.toString(origin)));
        }
        return vote.winner();
    }
}
