package io.twinlog.bench.wave;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The calls on one device that have not yet been judged. Answers come through different brokers in any order. One may be
 * judged once every call sent before it was answered has an answer too, because any later call has a later version.
 */
final class Overlap {
    /** A call that changed nothing has the version of the last write before it. */
    private static final Comparator<DeviceCall> SERIAL_ORDER = Comparator.comparing(
                    (DeviceCall call) -> call.answer().version())
            .thenComparing(call -> !call.answer().applied());

    private @Nullable DeviceCall oldestOpen;
    private @Nullable DeviceCall newest;
    private @Nullable PriorityQueue<DeviceCall> answered;

    void sent(DeviceCall call) {
        call.open = true;
        call.nextSent = null;
        if (oldestOpen == null || newest == null) {
            oldestOpen = call;
        } else {
            newest.nextSent = call;
        }
        newest = call;
    }

    /** The usual case, which needs no ordering. */
    boolean holdsOnly(DeviceCall call) {
        return oldestOpen == call && newest == call && (answered == null || answered.isEmpty());
    }

    void answered(DeviceCall call) {
        if (answered == null) {
            answered = new PriorityQueue<>(2, SERIAL_ORDER);
        }
        answered.add(call);
        call.open = false;
        while (oldestOpen != null && !oldestOpen.open) {
            oldestOpen = oldestOpen.nextSent;
        }
    }

    /** Takes the call out of the list, since it may be sent again. */
    void failed(DeviceCall call) {
        DeviceCall before = null;
        for (DeviceCall at = oldestOpen; at != null && at != call; at = at.nextSent) {
            before = at;
        }
        if (before != null) {
            before.nextSent = call.nextSent;
        }
        if (newest == call) {
            newest = before;
        }
        call.open = false;
        while (oldestOpen != null && !oldestOpen.open) {
            oldestOpen = oldestOpen.nextSent;
        }
    }

    /** The next call in the serial order, if it is certain to be next. */
    @Nullable
    DeviceCall takeNext() {
        if (answered == null || answered.isEmpty()) {
            return null;
        }
        return oldestOpen == null || answered.element().answeredTurn < oldestOpen.sentTurn ? answered.remove() : null;
    }

    boolean isEmpty() {
        return oldestOpen == null && (answered == null || answered.isEmpty());
    }
}
