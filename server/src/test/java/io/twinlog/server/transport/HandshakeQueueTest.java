package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
    private static final int PLACES = 3;
    private static final long STALL_MILLIS = 2000;

    private final MockTicker clock = Ticker.newMockTicker();
    private final EmbeddedChannel thread =
            EmbeddedChannel.builder().ticker(clock).build();
    private final HandshakeQueue queue =
            new HandshakeQueue(thread.eventLoop(), PLACES, TimeUnit.MILLISECONDS.toNanos(STALL_MILLIS));
    private final List<Channel> begun = new ArrayList<>();

    private List<Channel> arrive(int count) {
        List<Channel> callers = Stream.<Channel>generate(() -> new EmbeddedChannel(DefaultChannelId.newInstance()))
                .limit(count)
                .toList();
        callers.forEach(caller -> queue.add(caller, () -> begun.add(caller)));
        return callers;
    }

    private void pass(long millis) {
        for (int passed = 0; passed < millis; passed++) {
            clock.advanceMillis(1);
            thread.runPendingTasks();
        }
    }

    @Test
    void aCrowdTakesTurnsAndNoHandshakeIsCutShort() {
        List<Channel> crowd = arrive(30);
        for (int finished = 0; finished < crowd.size(); finished++) {
            pass(10);
            assertThat(begun).hasSize(Math.min(crowd.size(), finished + PLACES));
            queue.remove(begun.get(finished));
        }
        assertThat(begun).isEqualTo(crowd).allMatch(Channel::isOpen);
    }

    @Test
    void aBusyFollowerTakesACrowdInSlowlyAndAllAtOnceWhenItLeads() {
        BackgroundShare share = new BackgroundShare(clock::nanoTime);
        for (int review = 1; review <= 10; review++) {
            clock.advance(BackgroundShare.REVIEW_NANOS, TimeUnit.NANOSECONDS);
            share.review(new ThreadTimes(0, review * BackgroundShare.REVIEW_NANOS), 0);
        }
        AtomicBoolean leads = new AtomicBoolean();
        queue.pace(share, leads::get);
        for (int caller = 0; caller < 1000; caller++) {
            Channel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
            queue.add(channel, () -> {
                begun.add(channel);
                queue.remove(channel);
            });
        }
        pass(10);
        assertThat(begun).hasSizeBetween(HandshakeQueue.BURST, HandshakeQueue.BURST + 3);
        pass(2000);
        assertThat(begun).hasSizeBetween(HandshakeQueue.BURST + 60, HandshakeQueue.BURST + 66);
        leads.set(true);
        pass(10);
        assertThat(begun).hasSize(1000);
    }

    @Test
    void nothingIsBegunForACallerThatHasLeft() {
        List<Channel> crowd = arrive(100);
        crowd.subList(0, 99).forEach(Sockets::close);
        pass(10);
        assertThat(begun).containsExactly(crowd.getLast());
    }

    @Test
    void aNewcomerGetsThePlaceOfTheFirstToStallHoweverManyWaitBeforeIt() {
        List<Channel> stalling = arrive(1000);
        pass(STALL_MILLIS - 100);
        Channel newcomer = arrive(1).getFirst();
        pass(50);
        assertThat(stalling).allMatch(Channel::isOpen);
        pass(100);
        assertThat(begun.indexOf(newcomer)).isEqualTo(PLACES);
        assertThat(begun).filteredOn(Channel::isOpen).hasSize(PLACES);
    }
}
