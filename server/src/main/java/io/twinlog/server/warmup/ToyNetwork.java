package io.twinlog.server.warmup;

import io.twinlog.ports.Lane;
import io.twinlog.ports.PeerNetwork;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;

/** The network of a toy cluster, which hands each message and its address straight to {@code deliver}. */
record ToyNetwork(BiConsumer<String, byte[]> deliver) implements PeerNetwork {
    @Override
    public void send(String address, Lane lane, List<ByteBuffer> parts) {
        deliver.accept(address, PeerNetwork.join(parts));
    }

    @Override
    public void watch(String address, long process) {}

    @Override
    public void forget(String address) {}
}
