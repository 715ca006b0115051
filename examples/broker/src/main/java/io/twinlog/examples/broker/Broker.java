package io.twinlog.examples.broker;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.twinlog.client.Twinlog;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;

/** One broker's process. It listens on loopback only, because it has no TLS. */
public final class Broker {
    private static final Duration LEASE_TTL = Duration.ofSeconds(3);
    private static final int CONNECT_WITHIN_SECONDS = 10;

    private Broker() {}

    public static void main(String[] arguments) {
        String action = arguments.length == 3 ? arguments[1] : "";
        if (!action.equals("listen") && !action.equals("add-user")) {
            System.err.println("usage: Broker HOST:PORT,... (listen PORT | add-user NAME)");
            System.exit(2);
        }
        try (Twinlog db = Twinlog.connect(arguments[0])) {
            if (action.equals("add-user")) {
                System.out.println(Users.add(db, arguments[2]));
            } else {
                serve(db, Integer.parseInt(arguments[2]));
            }
        }
    }

    private static void serve(Twinlog db, int port) {
        EventLoopGroup threads = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
        try (Registry registry = new Registry(db, LEASE_TTL)) {
            Runtime.getRuntime().addShutdownHook(new Thread(registry::close));
            Channel listener = new ServerBootstrap()
                    .group(threads)
                    .channel(NioServerSocketChannel.class)
                    .childHandler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel device) {
                            device.pipeline()
                                    .addLast(
                                            new ReadTimeoutHandler(CONNECT_WITHIN_SECONDS),
                                            new MqttDecoder(),
                                            MqttEncoder.INSTANCE,
                                            new MqttHandler(registry));
                        }
                    })
                    .bind(InetAddress.getLoopbackAddress(), port)
                    .syncUninterruptibly()
                    .channel();
            System.out.println("listening on port " + ((InetSocketAddress) listener.localAddress()).getPort());
            listener.closeFuture().syncUninterruptibly();
        } finally {
            var _ = threads.shutdownGracefully();
        }
    }
}
