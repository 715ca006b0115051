package io.twinlog.bugs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    private final KnownBug bug = getClass().getDeclaredMethod("marked").getAnnotation(KnownBug.class);

    ExpectedFailureTest() throws NoSuchMethodException {}

    @KnownBug(journal = "example", failsWith = "the row is lost")
    void marked() {}

    @Test
    void theNamedFailureIsSkipped() {
        assertThatThrownBy(() -> ExpectedFailure.expect(bug, () -> {
                    throw new IllegalStateException("a call failed", new AssertionError("the row is lost"));
                }))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void anotherFailureStands() {
        AssertionError other = new AssertionError("the cluster did not start");
        assertThatThrownBy(() -> ExpectedFailure.expect(bug, () -> {
                    throw other;
                }))
                .isSameAs(other);
    }

    @Test
    void aPassFails() {
        assertThatThrownBy(() -> ExpectedFailure.expect(bug, () -> null))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("is gone");
    }
}
