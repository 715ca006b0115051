package io.twinlog.node.leader;

import io.twinlog.transactions.state.CallId;
import io.twinlog.transactions.state.DiskOutcomes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Says when a disk outcome whose client has no session may go. A session that this lock manager ends has been silent for long
 * enough. One that was gone before may have ended in a reset, so its client gets that time, which adds up across failovers.
 */
final class OrphanedOutcomes {
    private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Sample(long nanos, long diskIndex) {}

    private final EngineContext context;
    private final long startNanos;
    private final long timeoutNanos;

    /** The clients that have had outcomes and no session since this lock manager began. */
    private final Set<Long> absent = new LinkedHashSet<>();

    private final Set<Long> metInRound = new HashSet<>();
    private final IdleTimes silences;
    private final Deque<Sample> applied = new ArrayDeque<>();

    /** Dropping a later outcome would cast doubt on other clients' recent calls, if a reset followed. */
    private long oldThrough;

    OrphanedOutcomes(EngineContext context, Sequencer sequencer) {
        this.context = context;
        this.startNanos = context.clock().nowNanos();
        this.timeoutNanos = context.settings().sessionTimeout().toNanos();
        context.disk().outcomes().keySet().stream()
                .map(CallId::clientId)
                .filter(id -> context.memory().outcomes().session(id) == null)
                .forEach(absent::add);
        this.silences =
                new IdleTimes(new ProgressNotes(context, sequencer, ProgressNotes.Topic.ORPHAN_SILENCE), absent);
        this.oldThrough = context.disk().diskIndexOf(context.disk().registeredAt());
    }

    boolean mayGo(long clientId, DiskOutcomes.Committed outcome, long nowNanos) {
        if (!absent.contains(clientId)) {
            return outcome.diskIndex() <= oldThrough;
        }
        metInRound.add(clientId);
        return silences.inheritedNanos(clientId) + nowNanos - startNanos > timeoutNanos;
    }

    /** Follows a look at every orphan. */
    void endRound(long nowNanos) {
        absent.stream().filter(id -> !metInRound.contains(id)).forEach(silences::ended);
        absent.retainAll(metInRound);
        metInRound.clear();
        silences.poll(nowNanos - startNanos);

        if (applied.isEmpty() || nowNanos - applied.getLast().nanos >= SAMPLE_NANOS) {
            applied.add(new Sample(nowNanos, context.disk().lastDiskIndex()));
        }
        while (!applied.isEmpty() && nowNanos - applied.getFirst().nanos > timeoutNanos) {
            oldThrough = applied.removeFirst().diskIndex;
        }
    }
}
