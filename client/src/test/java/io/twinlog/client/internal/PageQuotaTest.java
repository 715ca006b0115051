package io.twinlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PageQuotaTest {
    private static final long PAGE_BYTES = 40 << 20;

    @Test
    void onlyOnePageThatFillsAGapIsHeldBesideTheQuota() {
        PageQuota pages = new PageQuota(new UnreadChanges());
        Runnable within = pages.hold(PAGE_BYTES, false).orElseThrow();

        assertThat(pages.hold(PAGE_BYTES, false)).isEmpty();
        Runnable beside = pages.hold(PAGE_BYTES, true).orElseThrow();
        assertThat(pages.hold(PAGE_BYTES, true)).isEmpty();

        beside.run();
        assertThat(pages.hold(PAGE_BYTES, true)).isPresent();
        within.run();
        assertThat(pages.hold(PAGE_BYTES, false)).isPresent();
    }
}
