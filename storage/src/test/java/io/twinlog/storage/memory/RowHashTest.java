package io.twinlog.storage.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RowHashTest {
    @Test
    void itsValuesAreThoseThatReleasedNodesHaveStored() {
        assertThat(RowHash.inTable(17, hash("key", "a body of more than sixteen bytes")))
                .isEqualTo(8606519120754600863L);
    }

    @Test
    void swappedBodiesChangeTheSum() {
        assertThat(hash("a", "x") + hash("b", "y")).isNotEqualTo(hash("a", "y") + hash("b", "x"));
    }

    private static long hash(String key, String body) {
        return RowHash.of(RowHash.ofKey(key.getBytes(UTF_8), 0, key.length()), body.getBytes(UTF_8), 0, body.length());
    }
}
