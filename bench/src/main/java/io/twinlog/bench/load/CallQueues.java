package io.twinlog.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * A lane's calls on their way to and from the clients' threads, in trays by broker. A client that gets its calls one
 * after another is woken once and writes them together, and clients that answer into trays of their own do not contend.
 */
final class CallQueues {
    /** A power of two. With more brokers than this, several share a tray. */
    private static final int TRAYS = 16;

    private static final int CHUNK = 1024;

    private final List<List<Call>> outgoing =
            Stream.<List<Call>>generate(ArrayList::new).limit(TRAYS).toList();
    private final List<MpscUnboundedArrayQueue<Call>> incoming = Stream.generate(
                    () -> new MpscUnboundedArrayQueue<Call>(CHUNK))
            .limit(TRAYS)
            .toList();

    private final MpscUnboundedArrayQueue<Shuttle.Answers> batches = new MpscUnboundedArrayQueue<>(CHUNK);

    static byte trayOf(Call call) {
        return (byte) (call.broker() & (TRAYS - 1));
    }

    void post(Call call) {
        outgoing.get(call.tray).add(call);
    }

    /** Returns the sum of {@link Call#prefetch}. */
    long prefetchPosted() {
        long touched = 0;
        for (List<Call> tray : outgoing) {
            for (Call call : tray) {
                touched += call.prefetch();
            }
        }
        return touched;
    }

    /** @param firstTray differs from lane to lane, so that they do not all call on the same client at once */
    void sendPosted(int firstTray, Consumer<Call> sender) {
        for (int i = 0; i < TRAYS; i++) {
            List<Call> tray = outgoing.get((firstTray + i) & (TRAYS - 1));
            tray.forEach(sender);
            tray.clear();
        }
    }

    /** Any thread may call this. */
    void finished(Call call) {
        incoming.get(call.tray).add(call);
    }

    /** Any thread may call this. */
    void finished(Shuttle.Answers answers) {
        batches.add(answers);
    }

    /** Takes up to that many for each tray, and returns whether there may be more. */
    boolean collect(List<Call> calls, int mostPerTray) {
        int most = TRAYS * mostPerTray;
        for (Shuttle.Answers batch; calls.size() < most && (batch = batches.poll()) != null; ) {
            batch.unpack(calls);
        }
        boolean more = calls.size() >= most;
        for (MpscUnboundedArrayQueue<Call> tray : incoming) {
            more |= tray.drain(calls::add, mostPerTray) == mostPerTray;
        }
        return more;
    }
}
