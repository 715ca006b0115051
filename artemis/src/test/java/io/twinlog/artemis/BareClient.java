package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.Optional;

/** An MQTT client that sends exactly the packets that it is given, whenever it is given them. */
final class BareClient implements AutoCloseable {
    private final EmbeddedChannel codec = new EmbeddedChannel(MqttEncoder.INSTANCE, new MqttDecoder());
    private final Socket socket;
    private boolean hasSession;

    BareClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(60_000);
    }

    /** It tries again for want of Twinlog, as a real device does. */
    static BareClient admitted(int port, MqttMessage connect) throws IOException {
        Retries retries = new Retries();
        while (true) {
            BareClient client = new BareClient(port);
            int answer = client.send(connect).answer();
            if (answer == 0) {
                return client;
            }
            client.close();
            assertThat(answer)
                    .as("the CONNACK")
                    .isEqualTo(MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE.byteValue());
            retries.pauseAfter("the server is unavailable");
        }
    }

    static MqttMessage message(String topic, String text) {
        return MqttMessageBuilders.publish()
                .topicName(topic)
                .qos(MqttQoS.AT_LEAST_ONCE)
                .messageId(1)
                .payload(Unpooled.copiedBuffer(text, UTF_8))
                .build();
    }

    /** In one write. */
    BareClient send(MqttMessage... packets) throws IOException {
        socket.getOutputStream().write(encode(codec, packets));
        return this;
    }

    static byte[] bytesOf(MqttMessage... packets) {
        return encode(new EmbeddedChannel(MqttEncoder.INSTANCE), packets);
    }

    private static byte[] encode(EmbeddedChannel codec, MqttMessage... packets) {
        codec.writeOutbound((Object[]) packets);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (ByteBuf part; (part = codec.readOutbound()) != null; part.release()) {
            bytes.writeBytes(ByteBufUtil.getBytes(part));
        }
        return bytes.toByteArray();
    }

    /** Empty if the connection closes first. */
    Optional<MqttMessage> next(MqttMessageType type) throws IOException {
        do {
            for (MqttMessage packet; (packet = codec.readInbound()) != null; ) {
                if (packet.fixedHeader().messageType() == type) {
                    return Optional.of(packet);
                }
            }
        } while (readMore());
        return Optional.empty();
    }

    /** Unlike {@link #next}, it passes over no packet. */
    void await(MqttMessageType type) throws IOException {
        while (codec.inboundMessages().stream()
                .noneMatch(packet -> ((MqttMessage) packet).fixedHeader().messageType() == type)) {
            assertThat(readMore()).as("whether the connection is open").isTrue();
        }
    }

    private boolean readMore() throws IOException {
        byte[] buffer = new byte[4096];
        try {
            int length = socket.getInputStream().read(buffer);
            if (length > 0) {
                codec.writeInbound(Unpooled.copiedBuffer(buffer, 0, length));
            }
            return length >= 0;
        } catch (SocketException reset) {
            return false;
        }
    }

    /** The CONNACK's code, or -1 if the connection closes with none. */
    int answer() throws IOException {
        var header = next(MqttMessageType.CONNACK).map(packet -> ((MqttConnAckMessage) packet).variableHeader());
        hasSession = header.filter(MqttConnAckVariableHeader::isSessionPresent).isPresent();
        return header.map(its -> its.connectReturnCode().byteValue() & 0xFF).orElse(-1);
    }

    /** As its CONNACK said. */
    boolean hasSession() {
        return hasSession;
    }

    boolean subscribe(String topic) throws IOException {
        return send(MqttMessageBuilders.subscribe()
                        .messageId(2)
                        .addSubscription(MqttQoS.AT_MOST_ONCE, topic)
                        .build())
                .next(MqttMessageType.SUBACK)
                .filter(packet -> ((MqttSubAckMessage) packet)
                                .payload()
                                .grantedQoSLevels()
                                .get(0)
                        == 0)
                .isPresent();
    }

    boolean publish(String topic, String text) throws IOException {
        return send(message(topic, text)).next(MqttMessageType.PUBACK).isPresent();
    }

    String receive() throws IOException {
        var message = (MqttPublishMessage) next(MqttMessageType.PUBLISH).orElseThrow();
        String text = message.payload().toString(UTF_8);
        message.release();
        return text;
    }

    /** Returns once the broker has read all that was sent, and the close behind it. */
    void hangUp() throws IOException {
        socket.shutdownOutput();
        assertThat(next(MqttMessageType.DISCONNECT)).isEmpty();
    }

    boolean isLive() {
        try {
            return send(MqttMessage.PINGREQ).next(MqttMessageType.PINGRESP).isPresent();
        } catch (SocketException closed) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
