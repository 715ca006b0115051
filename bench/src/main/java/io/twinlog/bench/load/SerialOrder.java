package io.twinlog.bench.load;

import io.twinlog.protocol.Version;
import java.util.ArrayDeque;
import java.util.Deque;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Has one lane's answers judged in version order, key by key, and checks that versions follow real time. It keeps only
 * the calls in flight. A turn counts the lane's sends and answers.
 */
public final class SerialOrder {
    private static final long IDLE = -1;
    private static final long OVERLAPPING = -2;

    private final Findings wrong;

    /** For each key with a call in flight: the turn at which it was sent, or {@link #OVERLAPPING}. */
    private final Long2LongHashMap busy = new Long2LongHashMap(1024, 0.3f, IDLE);

    private final Int2ObjectHashMap<Overlap> overlaps = new Int2ObjectHashMap<>();
    private final Deque<Overlap> spare = new ArrayDeque<>();
    private long turn;
    private long newestEpoch;
    private long newestPosition;

    public SerialOrder(Findings wrong) {
        this.wrong = wrong;
    }

    public void sent(KeyedCall call) {
        call.sentTurn = ++turn;
        call.floorEpoch = newestEpoch;
        call.floorPosition = newestPosition;
        long earlier = busy.putIfAbsent(call.key, turn);
        if (earlier == IDLE) {
            return;
        }
        if (earlier != OVERLAPPING) {
            Overlap overlap = spare.isEmpty() ? new Overlap() : spare.pop();
            overlap.sent(earlier);
            overlaps.put(call.key, overlap);
            busy.put(call.key, OVERLAPPING);
        }
        overlaps.get(call.key).sent(turn);
    }

    /** @param tiedEpoch the only epoch in which the call was allowed to run */
    public void answered(KeyedCall call, long tiedEpoch) {
        call.answeredTurn = ++turn;
        checkRealTime(call, tiedEpoch);
        if (busy.remove(call.key) == OVERLAPPING) {
            endOverlapping(call, true);
        } else {
            call.judge();
        }
    }

    /** The attempt has no answer to judge. The call may be sent again. */
    public void failed(KeyedCall call) {
        if (busy.remove(call.key) == OVERLAPPING) {
            endOverlapping(call, false);
        }
    }

    public boolean isBusy(int key) {
        return busy.containsKey(key);
    }

    private void endOverlapping(KeyedCall call, boolean withAnswer) {
        Overlap overlap = overlaps.get(call.key);
        overlap.ended(call, withAnswer);
        for (KeyedCall next = overlap.takeNext(); next != null; next = overlap.takeNext()) {
            next.judge();
        }
        if (overlap.isEmpty()) {
            spare.push(overlaps.remove(call.key));
        } else {
            busy.put(call.key, OVERLAPPING);
        }
    }

    private void checkRealTime(KeyedCall call, long tiedEpoch) {
        long earliest = call.floorPosition + (call.wrote ? 1 : 0);
        if (call.epoch < call.floorEpoch || (call.epoch == call.floorEpoch && call.position < earliest)) {
            wrong.add("%s got version %s, though %s was answered before it was sent"
                    .formatted(call, call.version(), new Version(call.floorEpoch, call.floorPosition)));
        }
        if (call.epoch != tiedEpoch) {
            wrong.add(call + " was tied to epoch " + tiedEpoch + " and got version " + call.version());
        } else if (call.epoch > newestEpoch || (call.epoch == newestEpoch && call.position > newestPosition)) {
            newestEpoch = call.epoch;
            newestPosition = call.position;
        }
    }
}
