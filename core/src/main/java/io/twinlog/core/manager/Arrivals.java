package io.twinlog.core.manager;

import io.twinlog.core.transactions.Frame;
import io.twinlog.core.transactions.Invocation;
import io.twinlog.core.transactions.Lookahead;
import io.twinlog.core.transactions.Workspace;
import io.twinlog.core.worker.HandedCall;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The calls that workers have handed over since the last pass. They run together, so the gate is shut once for all of
 * them and not while the loop reads its sockets, and their rows are brought into the processor's cache together.
 */
final class Arrivals {
    /** The workers wait at the gate for this many. */
    private static final int TAKEN_IN_A_PASS = 96;

    private static final int LOOKED_AHEAD = 16;

    /** Fewer calls than this have too little to overlap. */
    private static final int FEWEST_LOOKED_AHEAD = 4;

    private static final int SHORT_CALL_BYTES = 8 << 10;

    private record Arrival(Link link, HandedCall call) {}

    private final EngineContext context;
    private final Workspace reader;
    private final Lookahead lookahead;
    private final Frame[] frames =
            Stream.generate(Frame::new).limit(LOOKED_AHEAD).toArray(Frame[]::new);
    private final Deque<Arrival> arrived = new ArrayDeque<>();

    /** At the gate. */
    Arrivals(EngineContext context) {
        this.context = context;
        var access = context.memory().tables().store(context.gate().shut()).access();
        reader = new Workspace(context.memory(), access, context.diskReader());
        lookahead = new Lookahead(context.memory(), access, context.diskReader());
    }

    void add(Link link, HandedCall call) {
        arrived.add(new Arrival(link, call));
    }

    boolean isEmpty() {
        return arrived.isEmpty();
    }

    /** Gives as many calls as fit into a pass to the taker, in the order of arrival. */
    void takeSome(BiConsumer<Link, HandedCall> taker) {
        for (int taken = 0; taken < TAKEN_IN_A_PASS && !arrived.isEmpty(); taken += LOOKED_AHEAD) {
            int count = Math.min(arrived.size(), LOOKED_AHEAD);
            if (count >= FEWEST_LOOKED_AHEAD) {
                warm(count);
            }
            for (; count > 0; count--) {
                Arrival next = arrived.removeFirst();
                taker.accept(next.link, next.call);
                next.call.onTaken().run();
            }
        }
    }

    void dropAll() {
        arrived.forEach(arrival -> arrival.call.onTaken().run());
        arrived.clear();
    }

    private void warm(int count) {
        context.gate().shut();
        int loaded = 0;
        Iterator<Arrival> next = arrived.iterator();
        for (int left = count; left > 0; left--) {
            Invocation invocation = next.next().call.invocation();
            if (invocation != null && invocation.heapBytes() <= SHORT_CALL_BYTES && invocation.isPrepared()) {
                invocation.loadInto(frames[loaded++], reader);
            }
        }
        lookahead.warm(frames, loaded);
        for (int i = 0; i < loaded; i++) {
            frames[i].unload();
        }
    }
}
