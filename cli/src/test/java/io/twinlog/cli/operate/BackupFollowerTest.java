package io.twinlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackupFollowerTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void aBackupCoversOnlyATimeThatBothClocksHaveReached() {
        long now = System.currentTimeMillis();
        assertThat(BackupFollower.surelyReached(now + HOUR_MILLIS)).isLessThan(now + HOUR_MILLIS / 2);
        assertThat(BackupFollower.surelyReached(now - HOUR_MILLIS)).isEqualTo(now - HOUR_MILLIS);
    }
}
