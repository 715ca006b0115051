package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.util.ReferenceCountUtil;
import io.twinlog.bugs.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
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
    void largePacketsThatComeBeforeTheUserIsCheckedShareTheLimit() {
        ByteBuf large = publish(2 << 20);
        List<Socket> sockets =
                Stream.generate(() -> new Socket(large, 10)).limit(150).toList();
        try {
            sockets.forEach(Socket::poll);
            assertThat(sockets.stream()
                            .mapToLong(socket -> socket.unread.readerIndex())
                            .sum())
                    .as("the bytes of first packets")
                    .isLessThan(BacklogRoom.SHARED_BYTES + HeldPackets.MOST_BYTES);

            Socket admitted = sockets.get(0);
            admitted.held.drainTo(ReferenceCountUtil::release);
            admitted.channel.pipeline().removeLast();
            admitted.poll();
            assertThat(admitted.channel.inboundMessages()).hasSize(10);
        } finally {
            sockets.forEach(Socket::close);
        }
    }

    @Test
    @KnownBug(journal = "backlogs-fill-a-brokers-memory", failsWith = "the bytes of closed sockets")
    void theBacklogsOfClosedSocketsShareTheLimit() {
        MqttMessage packet = new MqttMessage(
                new MqttFixedHeader(MqttMessageType.PUBLISH, false, MqttQoS.AT_MOST_ONCE, false, 10_000));
        AtomicLong total = new AtomicLong();
        List<HeldPackets> crowd = Stream.generate(() -> new HeldPackets(new EmbeddedChannel(), room))
                .limit(700)
                .toList();
        // With epoll, Netty reads a socket that the client has closed to its end, though it was told to pause.
        crowd.forEach(held -> IntStream.range(0, 60).forEach(i -> held.add(packet)));
        crowd.forEach(held -> held.drainTo(kept -> total.addAndGet(kept == packet ? 10_000 : 0)));
        assertThat(total.get())
                .as("the bytes of closed sockets")
                .isLessThan(BacklogRoom.SHARED_BYTES + HeldPackets.MOST_BYTES);
    }

    private static ByteBuf publish(int bytes) {
        EmbeddedChannel encoder = new EmbeddedChannel(MqttEncoder.INSTANCE);
        encoder.writeOutbound(BareClient.message("large", "m".repeat(bytes)));
        return Unpooled.unreleasableBuffer(encoder.readOutbound());
    }

    /** Gives a real decoder its bytes for as long as the pipeline asks for them. */
    private final class Socket {
        boolean isAsked;
        final EmbeddedChannel channel = new EmbeddedChannel() {
            @Override
            protected void doBeginRead() {
                isAsked = true;
            }
        };
        final HeldPackets held = new HeldPackets(channel, room);
        final ByteBuf unread;

        Socket(ByteBuf packet, int copies) {
            unread = Unpooled.wrappedUnmodifiableBuffer(
                    Stream.generate(packet::slice).limit(copies).toArray(ByteBuf[]::new));
            channel.pipeline().addLast(new MqttDecoder(Integer.MAX_VALUE), new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext unused, Object message) {
                    held.add((MqttMessage) message);
                }
            });
            held.begin();
        }

        void poll() {
            while (isAsked && unread.isReadable()) {
                isAsked = false;
                channel.writeInbound(unread.readBytes(Math.min(PACKET_BYTES, unread.readableBytes())));
            }
        }

        void close() {
            held.drainTo(ReferenceCountUtil::release);
            channel.finishAndReleaseAll();
        }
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
