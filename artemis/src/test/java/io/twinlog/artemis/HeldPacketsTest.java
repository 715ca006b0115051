package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.twinlog.bugs.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Connections whose sockets hold a backlog behind the CONNECT. */
class HeldPacketsTest {
    private static final int PACKET_BYTES = 64 << 10;
    private static final int PACKETS_IN_A_ROUND = 16;

    private final BacklogRoom room = new BacklogRoom();

    @Test
    void backlogsShareOneLimitAndAreAllReadInTheEnd() {
        List<Sender> senders =
                Stream.generate(() -> new Sender(256, PACKET_BYTES)).limit(100).toList();
        Sender modest = new Sender(20, 100);
        run(senders);
        assertThat(senders.stream().mapToLong(sender -> sender.sent).sum() * PACKET_BYTES)
                .isLessThan(2 * BacklogRoom.SHARED_BYTES);
        run(List.of(modest));
        assertThat(modest.caughtUp).isDone();

        for (int turn = 0; turn < senders.size(); turn++) {
            senders.stream().filter(sender -> sender.caughtUp.isDone()).forEach(Sender::admit);
            run(senders);
        }
        assertThat(senders).allMatch(sender -> sender.caughtUp.isDone() && sender.sent == sender.backlog);
    }

    @Test
    @KnownBug(journal = "backlogs-fill-a-brokers-memory", failsWith = "the bytes of first packets")
    void largePacketsThatComeBeforeTheUserIsCheckedShareTheLimit() {
        int bytes = 2 << 20;
        MqttMessage large = new MqttMessage(
                new MqttFixedHeader(MqttMessageType.PUBLISH, false, MqttQoS.AT_MOST_ONCE, false, bytes));
        long total = 0;
        for (int connection = 0; connection < 150; connection++) {
            EmbeddedChannel channel = new EmbeddedChannel();
            HeldPackets held = new HeldPackets(channel, room);
            for (int i = 0; i < 10 && channel.config().isAutoRead(); i++) {
                held.add(large);
                total += bytes;
            }
        }
        assertThat(total)
                .as("the bytes of first packets")
                .isLessThan(BacklogRoom.SHARED_BYTES + HeldPackets.MOST_BYTES);
    }

    @Test
    @KnownBug(journal = "a-backlog-on-a-slow-link-is-cut-short", failsWith = "the wait for bytes on their way")
    void oneEmptyPollAfterAPauseDoesNotEndTheCatchingUp() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        HeldPackets held = new HeldPackets(channel, room);
        while (channel.config().isAutoRead()) {
            held.add(new MqttMessage(
                    new MqttFixedHeader(MqttMessageType.PUBLISH, false, MqttQoS.AT_MOST_ONCE, false, PACKET_BYTES)));
        }
        CompletableFuture<Boolean> caughtUp = held.catchUp();
        channel.runScheduledPendingTasks();
        assertThat(caughtUp.isDone()).as("the wait for bytes on their way").isFalse();
    }

    private static void run(List<Sender> senders) {
        for (int round = 0; round < 50; round++) {
            senders.forEach(Sender::round);
        }
    }

    private final class Sender {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final HeldPackets held = new HeldPackets(channel, room);
        final CompletableFuture<Boolean> caughtUp = held.catchUp();
        final MqttMessage packet;
        final int backlog;
        int sent;

        Sender(int backlog, int bytes) {
            this.backlog = backlog;
            packet = new MqttMessage(
                    new MqttFixedHeader(MqttMessageType.PUBLISH, false, MqttQoS.AT_MOST_ONCE, false, bytes));
        }

        /** The event loop polls the socket, and then runs the tasks that were due before. */
        void round() {
            for (int i = 0;
                    i < PACKETS_IN_A_ROUND && sent < backlog && channel.config().isAutoRead();
                    i++) {
                held.add(packet);
                held.onRead();
                sent++;
            }
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            channel.runScheduledPendingTasks();
        }

        void admit() {
            held.drainTo(read -> {});
        }
    }
}
