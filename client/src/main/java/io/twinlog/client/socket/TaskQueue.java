package io.twinlog.client.socket;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An unbounded queue with any number of writers and one reader. Tasks lie in arrays, so that the reader follows no chain
 * of objects that another core has just written, and does no atomic operation.
 */
final class TaskQueue {
    private static final int SLOTS = 256;

    private static final class Chunk {
        final AtomicReferenceArray<@Nullable Runnable> slots = new AtomicReferenceArray<>(SLOTS);
        final AtomicReference<@Nullable Chunk> next = new AtomicReference<>();
        final AtomicInteger claimed = new AtomicInteger();
    }

    /** The reader's place. The reader keeps it, away from what the writers touch. */
    final class Reader {
        private Chunk chunk;
        private int next;

        private Reader(Chunk first) {
            chunk = first;
        }

        /** It may also be null because a writer is halfway. That writer's {@link #add} has then not returned. */
        @Nullable
        Runnable peek() {
            if (next == SLOTS) {
                Chunk following = chunk.next.get();
                if (following == null) {
                    return null;
                }
                last.compareAndSet(chunk, following);
                // A used chunk that has reached the old generation would otherwise drag every later one there.
                chunk.next.set(chunk);
                chunk = following;
                next = 0;
            }
            return chunk.slots.get(next);
        }

        @Nullable
        Runnable poll() {
            Runnable task = peek();
            if (task != null) {
                chunk.slots.setPlain(next++, null);
            }
            return task;
        }
    }

    private final AtomicReference<Chunk> last = new AtomicReference<>(new Chunk());

    /** Once, before any task is added. */
    Reader newReader() {
        return new Reader(Objects.requireNonNull(last.get()));
    }

    void add(Runnable task) {
        while (true) {
            Chunk chunk = Objects.requireNonNull(last.get());
            int slot = chunk.claimed.getAndIncrement();
            if (slot < SLOTS) {
                chunk.slots.set(slot, task);
                return;
            }
            last.compareAndSet(chunk, chunk.next.updateAndGet(next -> next == null ? new Chunk() : next));
        }
    }
}
