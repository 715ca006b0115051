package io.twinlog.node.leader;

import io.twinlog.transactions.state.CallId;
import io.twinlog.transactions.state.ClientRecord;
import io.twinlog.transactions.state.DiskCommand;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.Outcomes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;

/** Tells the disk log, now and then, which publishes the memory log has committed and which outcomes can go. */
final class Settler {
    private static final long BUSY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long IDLE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each round looks at every outcome, so the pause between rounds grows by this much for each. */
    private static final long REST_PER_OUTCOME_NANOS = 4_000;

    /** Outcomes are cleared promptly once they take more than this, because they would soon hold up a large commit. */
    private static final long FEW_OUTCOME_BYTES = 1 << 20;

    private final EngineContext context;
    private final long registration;
    private final OrphanedOutcomes orphans;
    private final OutcomeQuota room;

    /** The outcomes that the last proposal drops, with the sizes of their results. */
    private Map<CallId, Integer> leaving = new HashMap<>();

    /** Clients that have said goodbye, and so have confirmed everything. */
    private final LongHashSet departed = new LongHashSet();

    /** The last commit whose settlement has been proposed. */
    private long settlingThrough;

    private long lastIndex;
    private long lastNanos;
    private long lastBatchNanos;

    Settler(EngineContext context, long registration, OrphanedOutcomes orphans, OutcomeQuota room) {
        this.orphans = orphans;
        this.room = room;
        this.context = context;
        this.registration = registration;
    }

    void onGoodbye(long clientId) {
        if (!context.disk().outcomes().isEmpty()) {
            departed.add(clientId);
        }
    }

    /**
     * Goes ahead of each batch of disk commits. A reset puts an unsettled commit at the end of its epoch, where it would
     * outrank a later write to the same row that was answered with its true position. Returns its entry, or zero.
     */
    long settlePublished(long nowNanos) {
        lastBatchNanos = nowNanos;
        List<Long> positions = takePositions();
        return positions.isEmpty()
                ? 0
                : context.logs()
                        .proposeDisk(new DiskCommand.Settle(registration, positions, List.of(), List.of()).encode());
    }

    /** Takes the positions of the committed publishes that no entry of the disk log settles yet. */
    private List<Long> takePositions() {
        NavigableMap<Long, Long> unsettled = context.memory()
                .outcomes()
                .publishedPositions()
                .tailMap(Math.max(settlingThrough, context.disk().settledThrough()), false);
        settlingThrough = unsettled.isEmpty() ? settlingThrough : unsettled.lastKey();
        return new ArrayList<>(unsettled.values());
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        DiskState disk = context.disk();
        // Wait until the last proposal is applied, or the next would name the same outcomes.
        if (disk.applied() < lastIndex) {
            return Long.MAX_VALUE;
        }
        if (!leaving.isEmpty()) {
            leaving.forEach((call, resultBytes) -> room.giveBack(call.clientId(), resultBytes));
            leaving = new HashMap<>();
        }
        if (disk.outbox().isEmpty() && disk.outcomes().isEmpty()) {
            return Long.MAX_VALUE;
        }
        long period = disk.outbox().isEmpty() && disk.outcomeBytes() < FEW_OUTCOME_BYTES
                ? IDLE_PERIOD_NANOS
                : BUSY_PERIOD_NANOS;
        period = Math.max(period, REST_PER_OUTCOME_NANOS * disk.outcomes().size());
        if (nowNanos - lastNanos < period) {
            return lastNanos + period - nowNanos;
        }
        // While commits come, a round shares the flush of the next batch.
        if (nowNanos != lastBatchNanos && nowNanos - lastBatchNanos < BUSY_PERIOD_NANOS) {
            return lastBatchNanos + BUSY_PERIOD_NANOS - nowNanos;
        }
        lastNanos = nowNanos;
        Outcomes outcomes = context.memory().outcomes();
        List<Long> positions = takePositions();
        List<CallId> confirmed = new ArrayList<>();
        List<CallId> abandoned = new ArrayList<>();
        disk.outcomes().forEach((call, outcome) -> {
            ClientRecord session = outcomes.session(call.clientId());
            boolean isConfirmed =
                    departed.contains(call.clientId()) || (session != null && session.isConfirmed(call.sequence()));
            if (isConfirmed || (session == null && orphans.mayGo(call.clientId(), outcome, nowNanos))) {
                (isConfirmed ? confirmed : abandoned).add(call);
                leaving.put(call, outcome.result().length);
            }
        });
        orphans.endRound(nowNanos);
        departed.clear();
        if (positions.size() + confirmed.size() + abandoned.size() > 0) {
            lastIndex = context.logs()
                    .proposeDisk(new DiskCommand.Settle(registration, positions, confirmed, abandoned).encode());
        }
        return period;
    }
}
