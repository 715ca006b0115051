package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryLoanTest {
    private static final long SECOND = 1_000_000_000;
    private static final long MIB = 1 << 20;

    private final MemoryLoan loan = new MemoryLoan();

    @Test
    void lightWritesBorrowNothingHoweverLongTheyLast() {
        for (int second = 0; second < 100; second++) {
            loan.onWritten(MIB);
            assertThat(loan.wantedOf(200 * MIB, second * SECOND)).isZero();
        }
    }

    @Test
    void aLoadBorrowsNoMoreThanIsOfferedAndGivesItBack() {
        loan.onWritten(20 * MIB);

        assertThat(loan.wantedOf(1000 * MIB, 0)).isEqualTo(128 * MIB);
        assertThat(loan.wantedOf(50 * MIB, SECOND)).isEqualTo(32 * MIB);
        assertThat(loan.wantedOf(0, 2 * SECOND)).isZero();
        assertThat(loan.wantedOf(1000 * MIB, 60 * SECOND)).isZero();
    }
}
