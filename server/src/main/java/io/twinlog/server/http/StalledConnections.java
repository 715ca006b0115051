package io.twinlog.server.http;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.twinlog.transactions.admission.HeapBudget;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Closes the connections of one thread that hold memory which others need, and neither send nor read. While there is
 * room for all, or nobody asks for it, a reader may be as slow as it likes.
 */
final class StalledConnections {
    static final long LOOK_MILLIS = 500;
    /** A caller that moves less than this between two looks is not sending or reading. */
    private static final long PROGRESS_BYTES = 128 << 10;
    /** The kernels at both ends may take this much for a reader that reads nothing. */
    private static final long BUFFERED_BYTES = 512 << 10;
    /** They make room for more in bursts, so this much of a reader's earlier progress counts for later. */
    private static final long MOST_CREDIT_BYTES = 512 << 10;

    private final HeapBudget.Http budget;
    private final ChannelGroup slowReaders;
    private final Set<Suspect> connections = new HashSet<>();
    private long looks;
    private long refusalsThen;

    /** @param slowReaders is given the readers that are spared only because nobody wants their memory */
    StalledConnections(HeapBudget.Http budget, ChannelGroup slowReaders) {
        this.budget = budget;
        this.slowReaders = slowReaders;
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
        long refusals = budget.results().refusals();
        boolean resultsWanted = refusals != refusalsThen;
        refusalsThen = refusals;
        if (bodiesShort || resultsShort || !slowReaders.isEmpty()) {
            List.copyOf(connections).forEach(suspect -> suspect.judge(bodiesShort, resultsShort, resultsWanted));
        }
    }

    private final class Suspect {
        private final Channel channel;
        private final RequestDecoder decoder;
        private final RequestCollector collector;
        private final AnswerWriter writer;
        private long heldAtLook = -1;
        private long bytesThen;
        private long creditedThrough = BUFFERED_BYTES;
        private long creditBytes;

        Suspect(Channel channel, RequestDecoder decoder, RequestCollector collector, AnswerWriter writer) {
            this.channel = channel;
            this.decoder = decoder;
            this.collector = collector;
            this.writer = writer;
        }

        void judge(boolean bodiesShort, boolean resultsShort, boolean resultsWanted) {
            boolean holdsBody = bodiesShort && (decoder.holdsMuch() || collector.holdsMuch());
            if (!holdsBody && !(resultsShort && writer.awaitsReader())) {
                slowReaders.remove(channel);
                return;
            }
            long bytes = decoder.bytesRead() + writer.bytesWritten();
            long owed = heldAtLook == looks - 1 ? PROGRESS_BYTES : 0;
            long shortfall = owed - (bytes - bytesThen);
            if (holdsBody ? shortfall > 0 : resultsWanted && shortfall > creditBytes) {
                var _ = channel.close();
            } else if (shortfall > creditBytes) {
                slowReaders.add(channel);
            } else {
                slowReaders.remove(channel);
            }
            long earned = Math.max(0, writer.bytesWritten() - creditedThrough);
            creditedThrough += earned;
            creditBytes = Math.clamp(creditBytes + earned - owed, 0, MOST_CREDIT_BYTES);
            heldAtLook = looks;
            bytesThen = bytes;
        }
    }
}
