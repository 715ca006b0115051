package io.twinlog.measure.zones;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.twinlog.zones.Zones;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Passes TCP connections on, as late as the links between their ends' zones make them. It needs epoll's fine timers. */
final class Relay implements AutoCloseable {
    private final Zones zones;
    private final EventLoopGroup threads;
    private final Recorder lateNanos = new Recorder(2);

    Relay(Zones zones, int threadCount) {
        this.zones = zones;
        threads = new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory("zone-relay", true), EpollIoHandler.newFactory());
    }

    /** Whoever connects to the entrance is in the first zone, and the target is in the second. */
    void open(InetSocketAddress entrance, int from, InetSocketAddress target, int to) {
        new ServerBootstrap()
                .group(threads)
                .channel(EpollServerSocketChannel.class)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel caller) {
                        join(caller, from, target, to);
                    }
                })
                .bind(entrance)
                .syncUninterruptibly();
    }

    private void join(Channel caller, int from, InetSocketAddress target, int to) {
        ChannelFuture attempt = new Bootstrap()
                .group(caller.eventLoop())
                .channel(EpollSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel called) {
                        called.pipeline().addLast(new DelayLine(caller, link(to, from), lateNanos));
                        caller.pipeline().addLast(new DelayLine(called, link(from, to), lateNanos));
                    }
                })
                .connect(target);
        attempt.addListener(_ -> {
            if (attempt.isSuccess()) {
                caller.config().setAutoRead(true);
            } else {
                DelayLine.close(caller, true);
            }
        });
    }

    private LongUnaryOperator link(int from, int to) {
        long stream = ThreadLocalRandom.current().nextLong();
        return bytes -> zones.carry(from, to, stream, bytes, System.nanoTime(), ThreadLocalRandom.current());
    }

    /** How many nanoseconds after their time it has passed bytes on, since the last call. */
    Histogram takeLateness() {
        return lateNanos.getIntervalHistogram();
    }

    long cpuNanos() {
        long used = 0;
        for (EventExecutor thread : threads) {
            used += thread.submit(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime)
                    .syncUninterruptibly()
                    .getNow();
        }
        return used;
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
