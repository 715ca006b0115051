package io.twinlog.server.http;

import io.netty.channel.Channel;
import io.twinlog.transactions.admission.HeapBudget;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Closes the connections of one thread that hold memory which others need, and neither send nor read. While there is
 * room for all, a caller may be as slow as it likes.
 */
final class StalledConnections {
    static final long LOOK_MILLIS = 500;
    /** A caller that moves less than this between two looks is not sending or reading. */
    private static final long PROGRESS_BYTES = 128 << 10;

    private final HeapBudget.Http budget;
    private final Set<Suspect> connections = new HashSet<>();
    private long looks;

    StalledConnections(HeapBudget.Http budget) {
        this.budget = budget;
    }

    void add(Channel channel, RequestDecoder decoder, RequestCollector collector, AnswerWriter writer) {
        Suspect suspect = new Suspect(channel, decoder, collector, writer);
        connections.add(suspect);
        channel.closeFuture().addListener(_ -> connections.remove(suspect));
    }

    void look() {
        looks++;
        boolean bodiesShort = budget.bodies().isShort() || budget.largeBody().hasWaiters();
        boolean resultsShort = budget.results().isShort();
        if (bodiesShort || resultsShort) {
            List.copyOf(connections).forEach(suspect -> suspect.judge(bodiesShort, resultsShort));
        }
    }

    private final class Suspect {
        private final Channel channel;
        private final RequestDecoder decoder;
        private final RequestCollector collector;
        private final AnswerWriter writer;
        private long heldAtLook = -1;
        private long bytesThen;

        Suspect(Channel channel, RequestDecoder decoder, RequestCollector collector, AnswerWriter writer) {
            this.channel = channel;
            this.decoder = decoder;
            this.collector = collector;
            this.writer = writer;
        }

        void judge(boolean bodiesShort, boolean resultsShort) {
            boolean holds = (bodiesShort && (decoder.holdsMuch() || collector.holdsMuch()))
                    || (resultsShort && writer.awaitsReader());
            if (holds) {
                long bytes = decoder.bytesRead() + writer.bytesWritten();
                if (heldAtLook == looks - 1 && bytes - bytesThen < PROGRESS_BYTES) {
                    var _ = channel.close();
                }
                heldAtLook = looks;
                bytesThen = bytes;
            }
        }
    }
}
