package io.twinlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.StringLength;

class VersionTest {
    private static final long LARGEST = 999_999_999_999_999_999L;

    @Property(seed = "1")
    void aCursorIsReadBackWholeAndEqualsItsPlainVersion(
            @ForAll @LongRange(max = LARGEST) long epoch,
            @ForAll @LongRange(max = Version.END_OF_EPOCH + LARGEST) long position,
            @ForAll @LongRange(max = LARGEST) long counterpart) {
        Version plain = new Version(epoch, position);
        Version read = Version.parseCursor(plain.withCounterpart(counterpart).toCursor());

        assertThat(read).isEqualTo(plain).hasSameHashCodeAs(plain).hasToString(plain.toString());
        assertThat(read.counterpart()).isEqualTo(counterpart);
    }

    @Property(seed = "2")
    void anyOtherTextIsABadRequest(@ForAll @Chars({'.', '0', '9', '-', ' '}) @StringLength(max = 8) String text) {
        if (!text.matches("[09]+\\.[09]+(\\.[09]+)?")) {
            assertThatThrownBy(() -> Version.parseCursor(text)).isInstanceOf(Failure.class);
        }
    }

    @Example
    void aNumberThatIsTooLargeIsABadRequest() {
        assertThatThrownBy(() -> Version.parseCursor("1.2." + "9".repeat(19))).isInstanceOf(Failure.class);
    }

    @Example
    void aBoundIsNeverItsOwnFencingToken() {
        Version bound = new Version(3, Version.END_OF_EPOCH + 9);

        assertThatThrownBy(bound::fencingToken).hasMessageContaining("Write again");
        assertThat(bound.withCounterpart(17).hasFencingToken()).isFalse();
        assertThat(new Version(3, 17, 9).fencingToken()).isEqualTo(new Version(3, 17));
    }
}
