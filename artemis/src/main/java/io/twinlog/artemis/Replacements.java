package io.twinlog.artemis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQIllegalStateException;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.utils.CompositeAddress;
import org.jspecify.annotations.Nullable;

/**
 * Keeps sends from the gap between a queue's end and its successor, in which Artemis would choose neither. A replacement waits for the
 * sends that are under way, and holds new ones back.
 *
 * <p>Both waits are bounded, since nobody hears of a send that a later plugin refuses. A message that meets the gap all the same is
 * refused.
 */
final class Replacements {
    private static final int LOCKS = 64;
    private static final long DRAIN_SECONDS = 1;
    private static final long HOLD_SECONDS = 5;

    private record Gap(long number, Queue ended) {}

    /** @param held null if the wait for it was in vain */
    private record Send(long gapsBefore, @Nullable Lock held) {}

    private final List<ReadWriteLock> locks = Stream.<ReadWriteLock>generate(ReentrantReadWriteLock::new)
            .limit(LOCKS)
            .toList();
    private final AtomicLong gaps = new AtomicLong();
    private final Cache<SimpleString, Gap> lastGap =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofHours(1)).build();
    /** Brokers in one JVM may share threads, but not their counts. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<Send> sending = new ThreadLocal<>();

    void beforeSend(@Nullable SimpleString address) {
        afterSend();
        if (address != null) {
            Lock lock = lockOf(address).readLock();
            Lock held = acquire(lock, HOLD_SECONDS) ? lock : null;
            sending.set(new Send(gaps.get(), held));
        }
    }

    /** It may be called again. */
    void afterSend() {
        Send send = sending.get();
        sending.remove();
        if (send != null && send.held != null) {
            send.held.unlock();
        }
    }

    /** The number of gaps that had ended when this thread began its send, or have now if Artemis routes a message of its own. */
    long gapsBeforeSend() {
        Send send = sending.get();
        return send == null ? gaps.get() : send.gapsBefore;
    }

    /** Passes a message whose choice of queues met no gap, or has the successor. */
    void requireWholeChoice(SimpleString address, List<Queue> chosen, long gapsBefore) throws ActiveMQException {
        Gap gap = lastGap.getIfPresent(CompositeAddress.extractAddressName(address));
        if (gap != null
                && gap.number > gapsBefore
                && (gap.number > gapsBefore + 1 || chosen.stream().noneMatch(queue -> follows(queue, gap.ended)))) {
            throw new ActiveMQIllegalStateException("a queue of this address was being replaced. Send it again");
        }
    }

    private static boolean follows(Queue queue, Queue ended) {
        return queue.getName().equals(ended.getName()) && !queue.getID().equals(ended.getID());
    }

    /** The caller must hold none of Artemis's locks. */
    void withoutSendsTo(SimpleString address, BrokerTask task) throws Exception {
        Lock lock = lockOf(address).writeLock();
        boolean isHeld = acquire(lock, DRAIN_SECONDS);
        try {
            task.run();
        } finally {
            if (isHeld) {
                lock.unlock();
            }
        }
    }

    /** One runs at a time. */
    void replace(Queue queue, BrokerTask replacement) throws Exception {
        lastGap.put(queue.getAddress(), new Gap(gaps.get() + 1, queue));
        try {
            replacement.run();
        } finally {
            gaps.incrementAndGet();
        }
    }

    private ReadWriteLock lockOf(SimpleString address) {
        return locks.get(
                Math.floorMod(CompositeAddress.extractAddressName(address).hashCode(), LOCKS));
    }

    private static boolean acquire(Lock lock, long seconds) {
        try {
            return lock.tryLock(seconds, TimeUnit.SECONDS);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
