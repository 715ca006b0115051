package io.twinlog.node.integrity;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.Logs;
import io.twinlog.cluster.Seat;
import io.twinlog.ports.Lane;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lock manager's side of a full comparison: it leads all nodes through the memory tables, and gathers their findings. A routine
 * comparison leaves out the memory tables, which the marks go round anyway.
 */
final class Verification {
    // Slices grow with the tables, or a hundred million devices would take ten minutes. The largest holds a loop for
    // about 2 ms.
    private static final int LEAST_SLICE_BYTES = 128 << 10;
    private static final int MOST_SLICE_BYTES = 1 << 20;
    private static final int USUAL_MOST_STEPS = 16_384;

    /** The pause between steps. The smallest step takes about a tenth of this on every node's loop. */
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Read replicas are known only once they have reported, which takes them less than this. */
    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A seat that says nothing at all for this long is left out. */
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A node that gets no further for this long is left out. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final int MAX_NODES = 1024;

    final long id;
    final boolean routine;
    private final Logs logs;
    private final MarkWriter marker;
    private final DivergenceEvidence doubts;
    private final VerificationScan own;
    private final long begunAt;
    /** Those that are compared. A seat may have another by the end. */
    private final Map<String, Long> disks;

    private final Map<TableRef, String> names;
    private final Map<String, ChecksumMessage.Findings> findings = new TreeMap<>();
    private final Map<String, String> addresses = new TreeMap<>();
    private final Map<String, Long> movedAt = new HashMap<>();
    private final List<Consumer<VerifyReport>> callers = new ArrayList<>();
    private @Nullable Slice slice;
    private long steps;
    private long stepAt;
    private long announcedAt;
    private @Nullable String trusted;
    private @Nullable Comparison result;

    /** Null until the result has been announced. That waits for its disputes to be in both logs. */
    private ChecksumMessage.@Nullable Scope scope;

    Verification(
            Logs logs,
            MarkWriter marker,
            DivergenceEvidence doubts,
            VerificationScan own,
            MemoryState memory,
            boolean routine,
            long now) {
        this.id = own.verification;
        this.logs = logs;
        this.marker = marker;
        this.doubts = doubts;
        this.own = own;
        this.begunAt = now;
        this.routine = routine;
        this.slice =
                routine ? null : Slice.first(sliceBytes(memory.tables().store().usedBytes()));
        this.disks = logs.diskIds();
        this.stepAt = now;
        this.names = TableNames.of(memory.schema());
        logs.proposeDisk(routine ? DiskChecksum.routineMark(id) : DiskChecksum.mark(id));
    }

    private static int sliceBytes(long tableBytes) {
        return Math.clamp(tableBytes / USUAL_MOST_STEPS, LEAST_SLICE_BYTES, MOST_SLICE_BYTES);
    }

    void whenDone(Consumer<VerifyReport> caller) {
        callers.add(caller);
    }

    boolean isRunning() {
        return scope == null;
    }

    boolean isJudged() {
        return result != null;
    }

    boolean hasCallers() {
        return !callers.isEmpty();
    }

    /** Returns false if it is too late, or another seat has been named. */
    boolean trust(String seat) {
        if (trusted == null && result == null) {
            trusted = seat;
        }
        return seat.equals(trusted);
    }

    private ChecksumMessage.@Nullable Verdict verdictOn(String node) {
        if (result == null || scope == null) {
            return null;
        }
        boolean binding = scope != ChecksumMessage.Scope.PARTIAL;
        return new ChecksumMessage.Verdict(id, binding ? result.outvotedIn(node) : List.of(), scope, announcedAt);
    }

    /** Returns the verdict on that node, once there is one. The address is null for this node. */
    ChecksumMessage.@Nullable Verdict hear(ChecksumMessage.Findings found, @Nullable String address, long now) {
        if (result != null) {
            return verdictOn(found.node());
        }
        ChecksumMessage.Findings before = findings.get(found.node());
        boolean news = before == null
                ? findings.size() < MAX_NODES
                : found.stage().compareTo(before.stage()) > 0
                        || (found.stage() == before.stage() && found.progress() > before.progress());
        if (news) {
            findings.put(found.node(), found);
            movedAt.put(found.node(), now);
            if (address != null) {
                addresses.put(found.node(), address);
            }
        }
        return null;
    }

    /** Returns the nanoseconds until its next step, if a timer must bring that about. */
    long poll(long now) {
        if (logs.leadership() != marker.leadership) {
            announce(false, VerifyReport.FAILOVER);
        } else if (result != null
                || (now - begunAt >= SHORTEST_NANOS && nodes().noneMatch(node -> isAwaited(node, now)))) {
            if (marker.record(id, judge().disputes())) {
                announce(true, "it got no further");
            }
        } else if (slice != null) {
            if (now < stepAt) {
                return stepAt - now;
            }
            if (marker.write(this::step)) {
                stepAt = now + PAUSE_NANOS;
            }
        }
        return Long.MAX_VALUE;
    }

    private ChecksumMark step(MemoryState tail) {
        Slice wanted = Objects.requireNonNull(slice);
        Slice existing = wanted.within(tail);
        // If the last table was dropped meanwhile, the final step reads nothing.
        Slice now = existing == null ? new Slice(Integer.MAX_VALUE, null, 0) : existing;
        Slice.Content content = now.read(tail);
        slice = existing == null ? null : now.next(content, tail);
        ChecksumMark.Step step = new ChecksumMark.Step(id, steps++, now, slice == null);
        own.take(step, content.digest());
        return step;
    }

    private Stream<String> nodes() {
        return Stream.concat(logs.seats().stream().map(Seat::name), findings.keySet().stream());
    }

    private boolean isAwaited(String node, long now) {
        ChecksumMessage.Findings found = findings.get(node);
        return (found == null || found.stage() == ChecksumMessage.Stage.READING)
                && now - movedAt.getOrDefault(node, begunAt) < (found == null ? SILENCE_NANOS : PATIENCE_NANOS);
    }

    private Comparison judge() {
        if (result == null) {
            ClusterStatus status = logs.status();
            Comparison.Terms terms = new Comparison.Terms(
                    Seat.names(logs.seats()),
                    logs.name(),
                    marker.disputes(),
                    trusted,
                    status.mayLoseOne(),
                    RoutineComparisons.diskVoters(status));
            result = new Comparison(terms, findings, names);
        }
        return result;
    }

    private void announce(boolean recorded, String unfinished) {
        Comparison compared = judge();
        announcedAt = marker.committedPosition();
        scope = recorded ? compared.scope() : ChecksumMessage.Scope.PARTIAL;
        if (scope == ChecksumMessage.Scope.CLEAN && !disks.equals(logs.diskIds())) {
            scope = ChecksumMessage.Scope.RECORDED;
        }
        if (!recorded && !compared.disputes().equals(marker.disputes())) {
            doubts.onUnrecorded();
        }
        // A node that has restarted, or whose lock manager has, never gets the verdict that it was waiting for.
        disks.forEach((seat, disk) -> {
            if (Objects.requireNonNull(verdictOn(seat)).differing().stream().anyMatch(TableRef::onDisk)) {
                logs.noteOutvoted(seat, disk);
            }
        });
        // All hear of it together, or the first to be rebuilt could copy from another that has yet to ask.
        addresses.forEach((node, address) -> logs.send(
                address, Lane.CONTROL, Objects.requireNonNull(verdictOn(node)).encode()));
        VerifyReport report = compared.report(unfinished);
        callers.forEach(caller -> caller.accept(report));
    }
}
