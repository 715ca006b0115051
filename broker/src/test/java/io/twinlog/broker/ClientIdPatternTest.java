package io.twinlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ClientIdPatternTest {
    private final Random random = new Random(1);

    @Test
    void aPatternMatchesWhatItsRegularExpressionDoes() {
        for (int i = 0; i < 50_000; i++) {
            String pattern = textOf("ab.**");
            String clientId = textOf("aab.*");
            assertThat(ClientIdPattern.parse(pattern).matches(clientId))
                    .as("%s against %s", clientId, pattern)
                    .isEqualTo(clientId.matches(pattern.replace(".", "\\.").replace("*", ".*")));
        }
    }

    private String textOf(String letters) {
        int[] chosen = random.ints(random.nextInt(7), 0, letters.length())
                .map(letters::charAt)
                .toArray();
        return new String(chosen, 0, chosen.length);
    }
}
