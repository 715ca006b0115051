package io.twinlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SieveTest {
    private static final List<String> PIECES =
            List.of("/", "/", "/", "+", "+", "#", "a", "a", "b", "$", ".", "0", "!", "\0", "\1", "é");

    /** Most are the examples of section 4.7 of MQTT 5. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            sport/tennis/player1, 'sport/tennis/player1/#', true
            sport/tennis/player1/score/wimbledon, 'sport/tennis/player1/#', true
            sport, 'sport/#', true
            sport/, 'sport/#', true
            sports, 'sport/#', false
            sport/tennis/player1/ranking, sport/tennis/+, false
            sport, sport/+, false
            sport/, sport/+, true
            sport, '+/#', true
            /finance, +/+, true
            /finance, /+, true
            /finance, +, false
            /, '/#', true
            a//b, a/+/b, true
            a/b, a/+/b, false
            $SYS/a, '#', false
            $SYS/monitor/Clients, +/monitor/Clients, false
            $SYS, '$SYS/#', true
            $SYS/monitor/Clients, $SYS/monitor/+, true
            a/$b, a/+, true
            /$b, '#', true
            ACCOUNTS, Accounts, false
            """)
    void bothDirectionsFollowTheSpecification(String topic, String filter, boolean matches) {
        assertThat(new Sieve(0, TopicMatcher.of(true, filter)).matches(Keys.encode(List.of(Value.of(topic)))))
                .isEqualTo(matches);
        assertThat(new Sieve(0, TopicMatcher.of(false, topic)).matches(Keys.encode(List.of(Value.of(filter)))))
                .isEqualTo(matches);
    }

    @ParameterizedTest
    @CsvSource({"65535, true", "65536, false"})
    void aTextThatIsTooLongForATopicMatchesNothing(int bytes, boolean matches) {
        byte[] text = new byte[bytes];
        Arrays.fill(text, (byte) 'a');

        assertThat(TopicMatcher.of(true, "#").matches(text, 0, bytes)).isEqualTo(matches);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aSkipAlwaysMovesOnAndNeverPassesAMatch(int seed) {
        Random random = new Random(seed);
        NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        while (keys.size() < 3000) {
            Value text = random.nextInt(200) == 0 ? Value.NULL : Value.of(text(random));
            keys.add(Keys.encode(List.of(Value.of(random.nextInt(2)), text, Value.of(random.nextInt(2)))));
        }
        int matches = 0;
        for (int round = 0; round < 400; round++) {
            Sieve sieve = new Sieve(1, matcher(random));
            for (boolean descending : List.of(false, true)) {
                List<byte[]> inOrder = new ArrayList<>(descending ? keys.descendingSet() : keys);
                byte[] nextMatch = null;
                for (int at = inOrder.size() - 1; at >= 0; at--) {
                    byte[] key = inOrder.get(at);
                    byte[] bound = sieve.skipFrom(key, descending);
                    if (bound == null) {
                        nextMatch = key;
                        matches++;
                    } else if (!Sieve.isSkipped(key, key.length, bound, descending)
                            || (nextMatch != null && Sieve.isSkipped(nextMatch, nextMatch.length, bound, descending))) {
                        throw new AssertionError("round " + round + " skips wrongly from " + Keys.decode(key));
                    }
                }
            }
        }
        assertThat(matches).isGreaterThan(10_000);
    }

    private static TopicMatcher matcher(Random random) {
        boolean isFilter = random.nextBoolean();
        while (true) {
            try {
                return TopicMatcher.of(isFilter, text(random));
            } catch (Failure forbidden) {
                assertThat(forbidden.code()).isEqualTo(ErrorCode.BAD_REQUEST);
            }
        }
    }

    private static String text(Random random) {
        StringBuilder text = new StringBuilder();
        for (int left = random.nextInt(6); left > 0; left--) {
            text.append(PIECES.get(random.nextInt(PIECES.size())));
        }
        return text.toString();
    }

    /** With a walk through the level for each filter, this takes many minutes. Without one it takes under a second. */
    @Test
    @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWildcardCostsNoMoreForALongLevel() {
        TopicMatcher matcher = TopicMatcher.of(false, "a".repeat(65_000) + "/b");
        byte[] filter = "+/b".getBytes(StandardCharsets.UTF_8);

        assertThat(IntStream.range(0, 20_000_000)
                        .filter(unused -> matcher.matches(filter, 0, filter.length))
                        .count())
                .isEqualTo(20_000_000);
    }

    @Test
    void wildcardsPassOverLevelsOfAnyLength() {
        Random random = new Random(5);
        for (int round = 0; round < 2000; round++) {
            List<String> levels = random.ints(1 + random.nextInt(5), 0, 40)
                    .mapToObj("x"::repeat)
                    .toList();
            TopicMatcher matcher = TopicMatcher.of(false, "t/" + String.join("/", levels));
            List<String> wild = levels.stream()
                    .map(level -> random.nextBoolean() ? "+" : level)
                    .toList();
            byte[] filter = ("t/" + String.join("/", wild) + "/+").getBytes(StandardCharsets.UTF_8);

            assertThat(matcher.matches(filter, 0, filter.length - 2)).isTrue();
            assertThat(matcher.matches(filter, 0, filter.length)).isFalse();
        }
    }
}
