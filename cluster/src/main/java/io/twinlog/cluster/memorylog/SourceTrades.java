package io.twinlog.cluster.memorylog;

import io.twinlog.cluster.messages.PeerMessage.Stripe;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says when two stripes of a copy should exchange their sources. Stripes have equal shares of the rows, so a copy would
 * otherwise last as long as its slowest source needs for a whole share. See journal/failures-at-full-size.md.
 */
final class SourceTrades {
    /** A trade throws away what two sources have on its way, so it waits for a lead of this many times as much. */
    private static final int LEAST_LEAD_IN_WASTES = 4;
    /** In a long copy it waits for a lead of this part of what has come. */
    private static final int RECEIVED_PER_LEAD = 16;
    /** A source that is quicker by less than this may only have been lucky. */
    private static final double CLEARLY_QUICKER = 1.25;

    /** A pace is that of the rows in this many of the least leads. With two, chance made several trades in a second. */
    private static final double LEADS_REMEMBERED = 8;

    record Trade(int behind, int ahead) {}

    private final long leastLeadBytes;
    /** By the stripe's number: the rows that have come, in bytes. */
    private final long[] received = new long[Stripe.MOST];
    /** The same of its source's latest rows. Those fade as more come from any source. */
    private final double[] pace = new double[Stripe.MOST];

    /** @param wasteBytes the most that two sources have on its way */
    SourceTrades(long wasteBytes) {
        leastLeadBytes = LEAST_LEAD_IN_WASTES * wasteBytes;
    }

    void onPart(int stripe, int bytes) {
        double kept = Math.exp(-bytes / (LEADS_REMEMBERED * leastLeadBytes));
        for (int each = 0; each < pace.length; each++) {
            pace[each] *= kept;
        }
        pace[stripe] += bytes;
        received[stripe] += bytes;
    }

    /**
     * The stripe that is furthest behind gets the quickest source that another can spare. The caller must make the trade.
     *
     * @param complete for each stripe, whether all of its rows have come
     */
    @Nullable
    Trade next(List<Boolean> complete) {
        int behind = IntStream.range(0, complete.size())
                .filter(stripe -> !complete.get(stripe))
                .boxed()
                .min(Comparator.comparingLong(stripe -> received[stripe]))
                .orElse(-1);
        if (behind < 0) {
            return null;
        }
        long needed = Math.max(leastLeadBytes, received[behind] / RECEIVED_PER_LEAD);
        int ahead = IntStream.range(0, complete.size())
                .filter(stripe -> received[stripe] - received[behind]
                        > (complete.get(stripe) ? leastLeadBytes / LEAST_LEAD_IN_WASTES : needed))
                .boxed()
                .max(Comparator.comparingDouble(stripe -> pace[stripe]))
                .orElse(behind);
        double slower = pace[behind];
        if (pace[ahead] <= CLEARLY_QUICKER * slower) {
            return null;
        }
        pace[behind] = pace[ahead];
        pace[ahead] = slower;
        return new Trade(behind, ahead);
    }
}
