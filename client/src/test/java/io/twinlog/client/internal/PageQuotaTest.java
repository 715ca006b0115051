package io.twinlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PageQuotaTest {
    private static final long PAGE_BYTES = 40 << 20;

    @Test
    void noPageIsHeldBesideTheQuota() {
        PageQuota pages = new PageQuota(new UnreadChanges());
        Runnable within = pages.hold(PAGE_BYTES).orElseThrow();
        assertThat(pages.hold(PAGE_BYTES)).isEmpty();
        within.run();
        assertThat(pages.hold(PAGE_BYTES)).isPresent();
    }
}
