package io.twinlog.storage.memory;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The leaves that one access emptied but could not merge away, because others held them or their neighbours. It tries
 * a few more times between batches. A leaf that is left after that goes when a neighbour shrinks, or is filled again.
 */
final class EmptyLeaves {
    private static final int MAX_TRIES = 8;
    private static final int MAX_LEAVES = 256;

    /** Notes are used again, so that a queue whose head is always being emptied makes no garbage. */
    static final class Note {
        int owner;
        long leaf;
        int tries;

        private long seen;
        private long generation;
    }

    private final TableSet set;
    private final Deque<Note> notes = new ArrayDeque<>();
    private final Deque<Note> spare = new ArrayDeque<>();

    EmptyLeaves(TableSet set) {
        this.set = set;
    }

    void add(int owner, long leaf, long seen, int tries) {
        if (tries < MAX_TRIES && notes.size() < MAX_LEAVES) {
            Note note = spare.isEmpty() ? new Note() : spare.pop();
            note.owner = owner;
            note.leaf = leaf;
            note.tries = tries;
            note.seen = seen;
            note.generation = set.generation;
            notes.add(note);
        }
    }

    void clear() {
        notes.clear();
    }

    /** Latches each leaf that nobody has changed since it was noted, hands it over, and lets the latches go. */
    void retry(HeldLatches latches, Consumer<Note> merger) {
        for (int left = notes.size(); left > 0; left--) {
            Note note = notes.remove();
            note.tries++;
            long latch = TreeNode.latch(note.leaf);
            long word = Latch.read(latch);
            if (note.generation == set.generation && Latch.isSameVersion(word & ~Latch.CHANGING, note.seen)) {
                if (!Latch.isChanging(word) && latches.take(latch, word, true) == HeldLatches.TAKEN) {
                    merger.accept(note);
                    latches.releaseAll();
                } else {
                    add(note.owner, note.leaf, note.seen, note.tries);
                }
            }
            spare.push(note);
        }
    }
}
