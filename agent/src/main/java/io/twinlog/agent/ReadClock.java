package io.twinlog.agent;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Knows how long a line may have lain in a socket: since before the agent was paused, or stopped reading. For the channel's thread. */
final class ReadClock {
    private static final long TICK_MILLIS = 100;

    private long emptyAt = System.nanoTime();
    private long lastTick = emptyAt;

    ReadClock(Channel channel) {
        Future<?> ticks = channel.eventLoop()
                .scheduleWithFixedDelay(() -> tick(channel), TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        var _ = channel.closeFuture().addListener(_ -> ticks.cancel(false));
    }

    /** After a pause, a tick may run before the socket is read. So each vouches only for the time of the one before. */
    private void tick(Channel channel) {
        if (channel.config().isAutoRead()) {
            emptyAt = lastTick;
            lastTick = System.nanoTime();
        }
    }

    Duration longestWait() {
        return Duration.ofNanos(System.nanoTime() - emptyAt);
    }
}
