package io.twinlog.artemis;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.util.function.Consumer;

/** Decodes one connection's bytes in a pipeline of its own, since Netty takes the socket's apart when that closes. */
final class PacketDecoder {
    private final EmbeddedChannel pipeline;

    PacketDecoder(Channel socket, int mostPacketBytes) {
        pipeline = new EmbeddedChannel(socket.id(), new MqttDecoder(mostPacketBytes)) {
            /** The decoder notes the client's version of MQTT here, for the socket's encoder. */
            @Override
            public <T> Attribute<T> attr(AttributeKey<T> key) {
                return socket.attr(key);
            }
        };
        pipeline.config().setAllocator(socket.alloc());
    }

    void decode(ByteBuf bytes, Consumer<MqttMessage> reader) {
        pipeline.writeInbound(bytes);
        while (!pipeline.inboundMessages().isEmpty()) {
            reader.accept(pipeline.readInbound());
        }
    }

    void close() {
        var unused = pipeline.close();
        pipeline.releaseInbound();
    }
}
