package io.twinlog.node.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameBuffersTest {
    private record Slice(FrameBuffers.Buffer buffer, int start, int length) {
        boolean overlaps(Slice other) {
            return buffer.equals(other.buffer) && start < other.start + other.length && other.start < start + length;
        }
    }

    private final FrameBuffers buffers = new FrameBuffers();

    @Test
    void framesNeverOverlapAndPinOnlyAFixedAmount() {
        SplittableRandom random = new SplittableRandom(1);
        List<Slice> held = new ArrayList<>();
        for (int step = 0; step < 10_000; step++) {
            Slice slice = take(1 + random.nextInt(1 << random.nextInt(18)));
            assertThat(slice.start + slice.length).isLessThanOrEqualTo(slice.buffer.bytes.length);
            assertThat(held).noneMatch(slice::overlaps);
            held.add(slice);

            long pinned = held.stream()
                    .map(Slice::buffer)
                    .distinct()
                    .mapToLong(buffer -> buffer.bytes.length)
                    .sum();
            assertThat(pinned - held.stream().mapToLong(Slice::length).sum())
                    .isLessThanOrEqualTo((long) FrameBuffers.MOST_BUFFERS * FrameBuffers.BUFFER_BYTES);
            if (held.size() > 40) {
                held.remove(random.nextInt(held.size())).buffer.release();
            }
        }
    }

    @Test
    void aSteadyBacklogNeedsNoNewArrays() {
        Queue<Slice> backlog = new ArrayDeque<>();
        Set<FrameBuffers.Buffer> seen = new HashSet<>();
        for (int step = 0; step < 10_000; step++) {
            backlog.add(take(3_000));
            if (backlog.size() > 100) {
                FrameBuffers.Buffer oldest = backlog.remove().buffer;
                seen.add(oldest);
                oldest.release();
            }
        }
        assertThat(seen).hasSizeLessThanOrEqualTo(FrameBuffers.MOST_BUFFERS);
    }

    private Slice take(int length) {
        FrameBuffers.Buffer buffer = buffers.withRoomFor(length);
        return new Slice(buffer, buffer.take(length), length);
    }
}
