package io.twinlog.cli;

import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.launcher.command.ClientOptions;
import io.twinlog.server.transport.BackgroundShare;
import io.twinlog.server.warmup.ProfileTraining;
import io.twinlog.server.warmup.StartupWarmup;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * The run from which {@code scripts/make-start-cache} makes a node's cache. It starts three nodes with TLS in this process and
 * the current folder, and uses them, so that the classes which a node needs are loaded, and its busy methods profiled.
 */
public final class NodeTraining {
    private static final List<String> COMMANDS = List.of(
            "table create d --storage disk --key id:string --column n:int64",
            "table create m --storage memory --key id:string --column n:int64",
            "put d id=a n=1",
            "put m id=a n=1",
            "scan d");

    /** Another process has made these. With the code that does so in its cache, every start would verify a signed jar. */
    private static final List<String> SECURITY = List.of(
            "--tls-cert=node-local.pem", "--tls-key=node-local.key", "--tls-ca=ca.pem", "--root-hash=root.hash");

    private NodeTraining() {}

    public static void main(String[] arguments) {
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        StartupWarmup.warmUp(new BackgroundShare(System::nanoTime), () -> true);
        List<NodeSpec> nodes = NodeSpec.onLoopback(3);
        String seats =
                nodes.stream().map(node -> node.name() + "=" + node.seat()).collect(Collectors.joining(","));
        for (NodeSpec node : nodes) {
            // A heavy load uses relays, and code that is thrown away costs most then.
            String server = "server --name %1$s --data %1$s --http %2$s --seats %3$s --delivery rotating"
                    .formatted(node.name(), node.http(), seats);
            Thread.ofPlatform().start(() -> System.exit(run(server, SECURITY)));
        }
        List<String> access = List.of(
                "--connect=" + nodes.getFirst().seat(),
                "--tls-ca=ca.pem",
                "--token-file=root.token",
                "--timeout-ms=120000");
        boolean done = COMMANDS.stream().allMatch(command -> run(command, access) == 0)
                && Waiting.until(() -> run("status --json", access) == 0, Duration.ofMinutes(1));
        if (done) {
            var _ = ProfileTraining.run(CommandLine.populateCommand(new ClientOptions(), access.toArray(String[]::new))
                    .options());
        }
        System.exit(done ? 0 : 1);
    }

    private static int run(String words, List<String> flags) {
        String[] arguments =
                Stream.concat(Stream.of(words.split(" ", -1)), flags.stream()).toArray(String[]::new);
        return Main.commandFor(arguments).execute(arguments);
    }
}
