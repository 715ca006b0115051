package io.twinlog.bench.load;

import java.util.PriorityQueue;
import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The calls on one key that are in flight together. Answers come through different clients in any order. One may be
 * judged once every call sent before it was answered has an answer too, because any later call has a later version.
 */
final class Overlap {
    /** The turns at which calls were sent, from the oldest that is still open. */
    private final LongArrayQueue sent = new LongArrayQueue();

    /** Those among them that have ended. */
    private final LongHashSet ended = new LongHashSet();

    private final PriorityQueue<KeyedCall> answered = new PriorityQueue<>(Overlap::bySerialOrder);

    /** A call that changed nothing has the version of the last write before it. */
    private static int bySerialOrder(KeyedCall one, KeyedCall other) {
        if (one.epoch != other.epoch) {
            return Long.compare(one.epoch, other.epoch);
        }
        return one.position != other.position
                ? Long.compare(one.position, other.position)
                : Boolean.compare(other.wrote, one.wrote);
    }

    void sent(long turn) {
        sent.addLong(turn);
    }

    void ended(KeyedCall call, boolean withAnswer) {
        if (withAnswer) {
            answered.add(call);
        }
        if (sent.peekLong() != call.sentTurn) {
            ended.add(call.sentTurn);
            return;
        }
        do {
            sent.removeLong();
        } while (!ended.isEmpty() && ended.remove(sent.peekLong()));
    }

    /** The next call in the serial order, if it is certain to be next. */
    @Nullable
    KeyedCall takeNext() {
        KeyedCall next = answered.peek();
        return next != null && (sent.isEmpty() || next.answeredTurn < sent.peekLong()) ? answered.remove() : null;
    }

    boolean isEmpty() {
        return sent.isEmpty() && answered.isEmpty();
    }
}
