package io.twinlog.examples.broker;

import io.netty.channel.Channel;
import java.util.UUID;

/** One connection of a device to this broker. */
final class Device {
    final String clientId;
    /** Never reused, so that a late clean-up cannot touch a later connection of the same device. */
    final String connection = UUID.randomUUID().toString();

    final Channel channel;
    volatile boolean admitted;

    Device(String clientId, Channel channel) {
        this.clientId = clientId;
        this.channel = channel;
    }

    void disconnect() {
        var _ = channel.close();
    }
}
