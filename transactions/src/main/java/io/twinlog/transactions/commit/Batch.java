package io.twinlog.transactions.commit;

import io.twinlog.protocol.ByteSink;
import java.util.Arrays;

/**
 * What one worker adds to the memory log without passing a safepoint. Its transactions come in groups, each of which has
 * taken consecutive positions. Other workers' groups may lie between them.
 */
public final class Batch {
    private static final int KEPT_BYTES = 32 << 10;
    private static final int FIRST_BYTES = 2 << 10;

    /** What the worker holds until the batch is committed. The loop tells it either of the commit, or that it is abandoned. */
    public interface Holder {
        void onCommitted();

        /**
         * Runs once the entries so far hold all that the batch wrote or read, and before it commits or is abandoned.
         */
        default void onGathered() {}

        /** The registration has ended. The batch may still commit under the next, which will answer for it. */
        void onAbandoned();
    }

    private final int worker;
    private final Holder holder;
    private final ByteSink records = new ByteSink(FIRST_BYTES);
    private final ByteSink undo = new ByteSink(FIRST_BYTES);

    /** For each group: the position before it, the position after it, and where its records and its undo end. */
    private long[] groups = new long[4 * 8];

    private int groupsEnd;
    private int nextGroup;
    private long lastPosition;
    private int commits;
    private int answers;
    private long openedNanos;
    private boolean urgent;

    public Batch(int worker, Holder holder) {
        this.worker = worker;
        this.holder = holder;
    }

    /** Empties it for another use. */
    public void open(long nowNanos) {
        openedNanos = nowNanos;
        urgent = false;
        groupsEnd = nextGroup = commits = answers = 0;
        records.truncate(0);
        undo.truncate(0);
    }

    /** Frees the memory that a large transaction has left. Its records must be in an entry by now, or undone. */
    public void shrink() {
        records.clear(KEPT_BYTES);
        undo.clear(KEPT_BYTES);
    }

    /** Records of the memory log. */
    public ByteSink records() {
        return records;
    }

    /** The rows that those records replaced. */
    public ByteSink undo() {
        return undo;
    }

    /** Ends a group: all that was written since the last. It may have written nothing, and only have read. */
    void endGroup(long positionBefore, int groupCommits, int groupAnswers) {
        lastPosition = positionBefore + groupCommits;
        commits += groupCommits;
        answers += groupAnswers;
        if (groupCommits > 0) {
            if (groupsEnd == groups.length) {
                groups = Arrays.copyOf(groups, 2 * groupsEnd);
            }
            groups[groupsEnd++] = positionBefore;
            groups[groupsEnd++] = lastPosition;
            groups[groupsEnd++] = records.size();
            groups[groupsEnd++] = undo.size();
        }
    }

    /** Appends the groups that follow directly on this position, and returns the position after them. */
    long appendFrom(long position, ByteSink entry, ByteSink entryUndo) {
        int first = nextGroup;
        long reached = position;
        for (; nextGroup < groupsEnd && groups[nextGroup] == reached; nextGroup += 4) {
            reached = groups[nextGroup + 1];
        }
        if (nextGroup > first) {
            append(records, first == 0 ? 0 : groups[first - 2], groups[nextGroup - 2], entry);
            append(undo, first == 0 ? 0 : groups[first - 1], groups[nextGroup - 1], entryUndo);
        }
        return reached;
    }

    private static void append(ByteSink source, long from, long to, ByteSink target) {
        target.writeRaw(source.array(), (int) from, (int) (to - from));
    }

    /** Whether the log, at this position, holds all that the batch wrote or read. */
    boolean isWithin(long position) {
        return lastPosition <= position;
    }

    int worker() {
        return worker;
    }

    public Holder holder() {
        return holder;
    }

    public int commits() {
        return commits;
    }

    public int answers() {
        return answers;
    }

    /** Its entry should not wait for the next beat. */
    public void markUrgent() {
        urgent = true;
    }

    public boolean isUrgent() {
        return urgent;
    }

    public long openedNanos() {
        return openedNanos;
    }
}
