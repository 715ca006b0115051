package io.twinlog.server.warmup;

import io.twinlog.ports.Lane;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.protocol.ByteSink;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** The network of a toy cluster, which hands each message and its address straight to {@code deliver}. */
record ToyNetwork(BiConsumer<String, byte[]> deliver) implements PeerNetwork {
    @Override
    public void send(String address, Lane lane, byte[]... parts) {
        ByteSink message = new ByteSink();
        Arrays.stream(parts).forEach(message::writeRaw);
        deliver.accept(address, message.toByteArray());
    }

    @Override
    public void watch(String address, long process) {}

    @Override
    public void forget(String address) {}
}
