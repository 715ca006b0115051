package io.twinlog.cli;

import io.twinlog.agent.Agent;
import io.twinlog.agent.RabbitMq;
import io.twinlog.broker.Broker;
import io.twinlog.broker.BrokerTables;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.socket.Addresses;
import io.twinlog.launcher.command.ClientOptions;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Limits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        description = {
            "Give a broker in any language its users, permissions and client IDs.",
            "It runs in the foreground beside the broker. Devices stay connected while it restarts."
        })
final class AgentCommand implements Callable<Integer> {
    @Mixin
    ClientOptions client = new ClientOptions();

    @Option(
            names = "--broker",
            required = true,
            paramLabel = "NAME",
            description = "The broker's name. Give each its own.")
    String name = "";

    @Option(
            names = "--socket",
            paramLabel = "PATH",
            description = "The Unix socket for the broker's adapter. Only its owner can open it.")
    @Nullable
    Path socket;

    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            description = "Answer RabbitMQ's HTTP authentication back end, on loopback.")
    @Nullable
    String http;

    @Option(
            names = "--management",
            paramLabel = "HOST:PORT",
            description = "RabbitMQ's management interface, on loopback, such as 127.0.0.1:15672. --http needs it.")
    @Nullable
    String management;

    @Option(
            names = "--metrics",
            paramLabel = "HOST:PORT",
            description = "Serve /metrics for Prometheus, with no credentials. They hold only counts.")
    @Nullable
    String metrics;

    // It lets RabbitMQ ask from another container. It is off because passwords then cross a network in the clear, and
    // anybody
    // there can guess them. Turn it on only for a network that the two have to themselves. See journal/agent.md.
    @Option(
            names = "--insecure",
            description = "Allow --http and --management on another address, with no TLS and no credentials.")
    boolean insecure;

    @Option(
            names = "--vhosts",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "/",
            description = "RabbitMQ's virtual hosts that every user may use. Default: /.")
    List<String> vhosts = List.of();

    @Option(
            names = "--exchange",
            paramLabel = "NAME",
            description = "RabbitMQ's mqtt.exchange. Default: ${DEFAULT-VALUE}.")
    String exchange = "amq.topic";

    @Option(
            names = "--tables",
            paramLabel = "NAME",
            description = "What the tables' names start with. Default: ${DEFAULT-VALUE}.")
    String tables = BrokerTables.DEFAULT;

    @Option(
            names = "--ttl-ms",
            paramLabel = "N",
            description = "How long a dead agent's client IDs stay taken. Default: ${DEFAULT-VALUE}.")
    int ttlMs = 3000;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (socket == null && http == null) {
            throw new IllegalArgumentException("give --socket, --http or both");
        } else if ((http == null) != (management == null)) {
            throw new IllegalArgumentException(
                    "give --http and --management together. The agent needs RabbitMQ's plugin rabbitmq_management"
                            + " to close a disabled user's connections, as with --management 127.0.0.1:15672");
        } else if (name.isEmpty()) {
            throw new IllegalArgumentException("--broker is empty");
        } else if (ttlMs < Limits.LEASE_MIN_TTL_MS || ttlMs > Limits.LEASE_MAX_TTL_MS) {
            throw new IllegalArgumentException(
                    "--ttl-ms must be from " + Limits.LEASE_MIN_TTL_MS + " to " + Limits.LEASE_MAX_TTL_MS);
        }
        // A bad name would otherwise be tried for ever, as if the cluster were down.
        var _ = TableBuilder.diskTable(tables + "_users")
                .key("name", ColumnType.STRING)
                .build();
        InetSocketAddress forRabbitMq = http == null ? null : httpAddress(http, insecure);
        RabbitMq rabbitMq = management == null
                ? null
                : new RabbitMq(httpAddress(management, insecure), Set.copyOf(vhosts), exchange);
        InetSocketAddress forMetrics = metrics == null ? null : httpAddress(metrics, true);
        Agent agent = new Agent(
                Broker.of(name, client.addresses(), client::optionsFor).ttl(Duration.ofMillis(ttlMs)), tables);
        Runtime.getRuntime().addShutdownHook(new Thread(agent::close));
        if (forRabbitMq != null && rabbitMq != null) {
            agent.serveRabbitMq(forRabbitMq, rabbitMq);
        }
        if (forMetrics != null) {
            agent.serveMetrics(forMetrics);
        }
        if (socket != null) {
            agent.serveAdapters(socket);
        }
        Thread.currentThread().join();
        return ExitCodes.OK;
    }

    static InetSocketAddress httpAddress(String text, boolean insecure) throws IOException {
        InetSocketAddress named = Addresses.parse(text);
        InetAddress host = InetAddress.getByName(named.getHostString());
        if (!host.isLoopbackAddress() && !insecure) {
            throw new IllegalArgumentException(
                    text + " is not on loopback, so passwords would cross the network in the clear."
                            + " Run the agent beside RabbitMQ, or give --insecure");
        }
        return new InetSocketAddress(host, named.getPort());
    }
}
