package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.twinlog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries requests from one I/O thread to the loop, and replies back, for many clients at a time. Each crossing costs the
 * loop several cache misses, which for a client that sends one call at a time is as much as running the call.
 */
final class Courier {
    /** @param onWritten run on the I/O thread, also if the connection has failed */
    record Replies(Channel channel, List<Reply> replies, Runnable onWritten) {}

    /** Apart from the courier, which the loop would otherwise lose from its cache at each frame. */
    private static final class Inbox {
        private List<RequestBatch> batches = new ArrayList<>();

        /** Returns true for the first since the last {@link #takeAll}. */
        synchronized boolean add(RequestBatch batch) {
            batches.add(batch);
            return batches.size() == 1;
        }

        synchronized List<RequestBatch> takeAll() {
            List<RequestBatch> all = batches;
            batches = new ArrayList<>(0);
            return all;
        }
    }

    private final EventLoop ioThread;
    private final Loop loop;
    private final Inbox inbox = new Inbox();
    private final Runnable collect;
    private List<Replies> outbound = new ArrayList<>();

    /** @param receiver run on the loop */
    Courier(EventLoop ioThread, Loop loop, Consumer<List<RequestBatch>> receiver) {
        this.ioThread = ioThread;
        this.loop = loop;
        this.collect = () -> receiver.accept(inbox.takeAll());
    }

    /** On the I/O thread. All that arrives while the loop is busy crosses together. */
    void toLoop(RequestBatch batch) {
        if (inbox.add(batch)) {
            loop.execute(collect);
        }
    }

    /** On the loop. They leave with {@link #sendReplies}. Returns true for the first since then. */
    boolean toClient(Replies replies) {
        outbound.add(replies);
        return outbound.size() == 1;
    }

    /** On the loop. */
    void sendReplies() {
        List<Replies> all = outbound;
        outbound = new ArrayList<>(all.size());
        ioThread.execute(() -> {
            for (Replies each : all) {
                // A write that stalls must not keep the replies as well as their bytes.
                Runnable onWritten = each.onWritten;
                ReplyWriter.write(each.channel, each.replies).addListener(_ -> onWritten.run());
            }
        });
    }
}
