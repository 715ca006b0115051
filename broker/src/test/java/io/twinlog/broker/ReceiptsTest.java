package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.protocol.Failure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptsTest {
    @Test
    void anInheritedOneServesItsConnectionButEndsWithItIfTheDeviceHasGoneOn() {
        Receipts receipts = new Receipts();
        receipts.inherit("1:0000000a,2:0000000b,3:0000000c");
        receipts.notePacket(Duration.ofSeconds(2), false, 0);
        assertThat(receipts.text()).isEqualTo("1:0000000a,2:0000000b,3:0000000c");
        receipts.notePacket(Duration.ofSeconds(3), false, 0);
        assertThat(receipts.text()).isEmpty();

        receipts.notePacket(Duration.ofSeconds(60), true, 0);
        assertThat(receipts.isRepeat(1, true, 10)).isTrue();
        receipts.notePacket(Duration.ofSeconds(70), false, 2);
        receipts.released(2);
        assertThat(receipts.text()).as("while it is still repeating").isEqualTo("1:0000000a,3:0000000c");
        receipts.notePacket(Duration.ofSeconds(73), false, 0);
        assertThat(receipts.text()).isEqualTo("1:0000000a");
    }

    @Test
    void aDeviceThatRepeatsOneByOneWithoutTheFlagHasNotGoneOn() {
        Receipts receipts = new Receipts();
        receipts.inherit("1:0000000a,2:0000000b,3:0000000c,4:0000000d");
        receipts.notePacket(Duration.ofSeconds(4), false, 0);
        assertThat(receipts.isRepeat(1, false, 10)).isFalse();
        receipts.accepted(1, 10);
        receipts.notePacket(Duration.ofSeconds(8), false, 1);
        receipts.released(1);
        assertThat(receipts.text()).isEqualTo("2:0000000b,3:0000000c,4:0000000d");

        receipts.notePacket(Duration.ofSeconds(12), false, 0);
        assertThat(receipts.isRepeat(2, false, 99)).isFalse();
        assertThat(receipts.text()).as("after another message").isEmpty();
        receipts.notePacket(Duration.ofSeconds(13), false, 0);
        assertThat(receipts.isRepeat(3, false, 12)).isFalse();
        assertThat(receipts.text()).as("once it has gone on").isEmpty();
    }

    @Test
    void onlyTheSameMessageWithItsFlagIsARepeat() {
        int digest = Receipts.digest("a/b", ByteBuffer.wrap("on".getBytes(UTF_8)));
        Receipts receipts = new Receipts();
        receipts.accepted(7, digest);

        // printf 'a/b\0on' | sha256sum
        assertThat(receipts.text()).isEqualTo("7:c9c16dd8");
        assertThat(receipts.isRepeat(7, true, digest)).isTrue();
        assertThat(receipts.isRepeat(7, false, digest)).isFalse();
        assertThat(receipts.isRepeat(8, true, digest)).isFalse();
        assertThat(receipts.isRepeat(7, true, digest + 1)).isFalse();
        receipts.released(7);
        assertThat(receipts.isRepeat(7, true, digest)).isFalse();
    }

    @Test
    void anyTextIsReadBackOrRefusedWhole() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            Receipts written = new Receipts();
            random.ints(random.nextInt(5), 1, 65_536).forEach(number -> written.accepted(number, random.nextInt()));
            Receipts read = new Receipts();
            read.replaceWith(written.text());
            assertThat(read.text()).isEqualTo(written.text());

            StringBuilder spoiled = new StringBuilder(written.text());
            spoiled.insert(random.nextInt(spoiled.length() + 1), ":xG-\u0000é".charAt(random.nextInt(6)));
            assertThatThrownBy(() -> read.replaceWith(spoiled.toString())).isInstanceOf(Failure.class);
            assertThat(read.text()).isEqualTo(written.text());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0:00000000", "65536:00000000", "7", "7:0", "7:000000000"})
    void whatNoPacketCanHaveIsRefused(String text) {
        assertThatThrownBy(() -> new Receipts().replaceWith(text)).hasMessageContaining(text);
    }
}
