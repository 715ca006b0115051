package io.twinlog.agent;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.twinlog.broker.Broker;
import io.twinlog.broker.Cause;
import io.twinlog.broker.Ending;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.Future;

/** Answers one request for {@code /metrics}, on the agent's thread. No label has a name that a device chose. */
final class AgentMetrics extends SimpleChannelInboundHandler<Object> {
    private static final int IDLE_SECONDS = 10;

    private final Broker broker;
    private final OpenConnections connections;
    private boolean hasAnswered;

    private AgentMetrics(Broker broker, OpenConnections connections) {
        this.broker = broker;
        this.connections = connections;
    }

    static void serve(Channel channel, Broker broker, OpenConnections connections) {
        channel.pipeline()
                .addLast(
                        new ReadTimeoutHandler(IDLE_SECONDS),
                        new HttpServerCodec(),
                        new AgentMetrics(broker, connections));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object part) throws IOException {
        if (hasAnswered || !(part instanceof HttpRequest request)) {
            return;
        }
        hasAnswered = true;
        boolean isKnown = request.uri().matches("/metrics(\\?.*)?");
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        if (isKnown) {
            PrometheusTextFormatWriter.create().write(text, collect());
        }
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                isKnown ? HttpResponseStatus.OK : HttpResponseStatus.NOT_FOUND,
                Unpooled.wrappedBuffer(text.toByteArray()));
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, PrometheusTextFormatWriter.CONTENT_TYPE);
        HttpUtil.setContentLength(response, text.size());
        HttpUtil.setKeepAlive(response, false);
        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    private MetricSnapshots collect() {
        return MetricSnapshots.of(
                gauge(
                        "ready",
                        "Whether it has joined the cluster's registry",
                        broker.ready().state() == Future.State.SUCCESS ? 1 : 0),
                gauge("connections", "Connections that its adapters hold", connections.size()),
                counter("admissions", "Devices that were admitted")
                        .dataPoint(point(Labels.EMPTY, broker.endings().admissions()))
                        .build(),
                byReason(counter("refusals", "Devices that were refused"), Ending.Kind.REFUSAL, Cause.OF_REFUSALS),
                byReason(
                        counter("disconnections", "Admitted devices whose connection ended"),
                        Ending.Kind.DISCONNECTION,
                        Cause.OF_DISCONNECTIONS));
    }

    /** @param usual these are there from the start, so that the first of each shows as an increase */
    private MetricSnapshot byReason(CounterSnapshot.Builder counter, Ending.Kind kind, Set<Cause> usual) {
        for (Cause cause : Cause.values()) {
            long count = broker.endings().count(kind, cause);
            if (count > 0 || usual.contains(cause)) {
                counter.dataPoint(point(Labels.of("reason", cause.label()), count));
            }
        }
        return counter.build();
    }

    private static CounterSnapshot.Builder counter(String name, String help) {
        return CounterSnapshot.builder().name("twinlog_agent_" + name).help(help);
    }

    private static CounterDataPointSnapshot point(Labels labels, long count) {
        return CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) count)
                .build();
    }

    private static MetricSnapshot gauge(String name, String help, int value) {
        return GaugeSnapshot.builder()
                .name("twinlog_agent_" + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        var _ = context.close();
    }
}
