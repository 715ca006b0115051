package io.twinlog.cluster.memorylog;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.PeerMessage.Place;
import io.twinlog.cluster.messages.PeerMessage.Pulled;
import io.twinlog.cluster.messages.PeerMessage.Stripe;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Ports;
import io.twinlog.raft.Entry;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StripeFetchTest {
    private final ClusterContext context = new ClusterContext(
            ClusterSettings.defaults("a", List.of(new Seat("a", "a:1"))),
            new Ports(new StoppedClock(), new Random(1), null, null, null));
    private final StripeFetch stripe = new StripeFetch(context, new Place(10, null, new Stripe(0, 2)));

    /** Entry 12 waits for another stripe's entry 11 for so long that its source says it has no more. */
    @Test
    void itGoesOnAfterAnEmptyReplyThatCameWhileItWaited() {
        Entry entry = new Entry(12, 1, null, null);
        receive(List.of(entry));
        receive(List.of());

        assertThat(stripe.takeEntry(12)).isEqualTo(entry);

        assertThat(stripe.poll(() -> null, 1, 0)).as("when it asks again").isLessThan(Long.MAX_VALUE);
        Entry next = new Entry(14, 1, null, null);
        receive(List.of(next));
        assertThat(stripe.takeEntry(14)).isEqualTo(next);
    }

    private void receive(List<Entry> entries) {
        stripe.add(new Pulled(1, stripe.place(), 1, 20, "b", List.of("b"), entries, null));
    }

    private static final class StoppedClock implements Clock {
        @Override
        public long nowNanos() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    }
}
