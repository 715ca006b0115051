package io.twinlog.artemis;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one connection's bytes outside its socket's pipeline, since Netty takes that apart when the socket closes. A decoder needs
 * some pipeline to put its packets in, so it borrows that of its thread for each call.
 */
final class PacketDecoder {
    private static final ThreadLocal<Borrowed> PIPELINES = ThreadLocal.withInitial(Borrowed::new);

    private static final class Borrowed extends EmbeddedChannel {
        private @Nullable Channel socket;

        Borrowed() {
            super(new ChannelInboundHandlerAdapter());
        }

        /** The decoder notes the client's version of MQTT here, for the socket's encoder. */
        @Override
        public <T> Attribute<T> attr(AttributeKey<T> key) {
            return Objects.requireNonNull(socket).attr(key);
        }
    }

    private interface Call {
        void run(ChannelHandlerContext context) throws Exception;
    }

    private final Channel socket;
    private final MqttDecoder decoder;

    PacketDecoder(Channel socket, int mostPacketBytes) {
        this.socket = socket;
        decoder = new MqttDecoder(mostPacketBytes);
    }

    List<MqttMessage> decode(ByteBuf bytes) {
        return packetsOf(context -> decoder.channelRead(context, bytes));
    }

    void close() {
        // As at a socket's end, it frees the bytes of an unfinished packet.
        packetsOf(decoder::channelInactive).forEach(ReferenceCountUtil::release);
    }

    private List<MqttMessage> packetsOf(Call call) {
        Borrowed borrowed = PIPELINES.get();
        borrowed.socket = socket;
        borrowed.config().setAllocator(socket.alloc());
        try {
            call.run(borrowed.pipeline().firstContext());
            List<MqttMessage> packets =
                    new ArrayList<>(borrowed.inboundMessages().size());
            while (!borrowed.inboundMessages().isEmpty()) {
                packets.add(borrowed.readInbound());
            }
            return packets;
        } catch (Exception e) {
            throw new DecoderException(e);
        } finally {
            borrowed.releaseInbound();
            borrowed.socket = null;
        }
    }
}
