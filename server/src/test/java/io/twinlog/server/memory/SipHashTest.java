package io.twinlog.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SipHashTest {
    /** The values are CPython's {@code hash(bytes)} under {@code PYTHONHASHSEED=0}: SipHash-1-3 with a key of zeros. */
    @ParameterizedTest
    @CsvSource({
        "1, 7541581120933061747",
        "7, 386219405845348734",
        "8, -6404060594722718735",
        "9, -6245854166419898710",
        "16, 3314984965159650497",
        "31, 8060741833371613938",
        "300, -118495757223031692"
    })
    void matchesAnotherImplementation(int length, long expected) {
        byte[] padded = new byte[3 + length + 11];
        for (int i = 0; i < padded.length; i++) {
            padded[i] = (byte) ((i - 3) * 37);
        }
        assertThat(new SipHash(0, 0).hash(padded, 3, length)).isEqualTo(expected);
        assertThat(new SipHash(0, 0).hash(Arrays.copyOfRange(padded, 3, 3 + length), 0, length))
                .isEqualTo(expected);
        assertThat(SipHash.fromSeed(1).hash(padded, 3, length)).isNotEqualTo(expected);
    }
}
