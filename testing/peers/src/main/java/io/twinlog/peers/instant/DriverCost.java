package io.twinlog.peers.instant;

import io.twinlog.bench.RunOptions;
import io.twinlog.bench.Scratch;
import io.twinlog.bench.claim.Claims;
import io.twinlog.bench.claim.TwinlogClaims;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.Workload;
import io.twinlog.bench.trial.Usage;
import io.twinlog.bench.wave.Wave;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.Jvm;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.peers.Servers;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the wave or the claim against an {@link InstantStore}, and prints this process's CPU time for each call. */
@Command(
        name = "scripts/driver-cost",
        description = {
            "Times the load driver and the client against a stand-in that answers at once.",
            "Every answer is checked. There are no disk transactions, and no tables to check at the end."
        },
        mixinStandardHelpOptions = true,
        sortOptions = false,
        abbreviateSynopsis = true)
public final class DriverCost implements Callable<Integer> {
    /** The wave has at most this many client IDs for each live device. */
    private static final int IDS_PER_DEVICE = 5;

    private static final List<String> STORE_FLAGS = List.of("-XX:+UseZGC", "-XX:+AlwaysPreTouch", "-Xss256k");

    @Option(names = "--claim", description = "Run the claim, not the wave.")
    boolean claim;

    @Mixin
    RunOptions run = new RunOptions();

    @Mixin
    WaveOptions options = new WaveOptions();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new DriverCost()).execute(arguments));
    }

    @Override
    public Integer call() {
        options.diskRate = 0;
        run.validate();
        options.validate();
        try (Scratch scratch = new Scratch(null)) {
            String address = startStore(scratch);
            Consumer<String> progress = System.out::println;
            Supplier<Options> store = () -> Twinlog.options(address);
            try (Workload workload = claim
                    ? Claims.load(options, new TwinlogClaims(store, options), progress)
                    : Wave.load(store, options, progress)) {
                return measure(workload);
            }
        }
    }

    private String startStore(Scratch scratch) {
        String seat =
                scratch.startCluster(NodeSpec.onLoopback(1)).seatAddresses().getFirst();
        int port = FreePorts.find(1);
        List<String> arguments = Stream.of(
                        port, seat.substring(seat.indexOf(':') + 1), options.seed, IDS_PER_DEVICE * options.devices)
                .map(String::valueOf)
                .toList();
        long heapMegabytes = 256L + options.devices / 512;
        List<String> flags = Stream.concat(
                        STORE_FLAGS.stream(), Stream.of("-Xms" + heapMegabytes + "m", "-Xmx" + heapMegabytes + "m"))
                .toList();
        Servers servers = new Servers(scratch.folder().resolve("instant"));
        scratch.onClose(servers::close);
        servers.start(0, Jvm.process(List.of(), flags, InstantStore.class.getName(), arguments));
        return "127.0.0.1:" + port;
    }

    private int measure(Workload workload) {
        List<ProcessHandle> self = List.of(ProcessHandle.current());
        run.warmUp(workload, System.out::println);
        double cpuBefore = Usage.cpuSeconds(self);
        Figures figures = run.measure(workload, System.out::println);
        double micros = (Usage.cpuSeconds(self) - cpuBefore) * 1e6 / figures.committed();
        workload.wrongAnswers().examples().forEach(example -> System.out.println("WRONG: " + example));
        System.out.printf(
                "%s   %d wrong answers%n",
                figures.summary(), workload.wrongAnswers().count());
        if (!run.findMax) {
            System.out.printf("%.2f microseconds of CPU a call%n", micros);
        }
        return workload.wrongAnswers().count() > 0 || figures.committed() == 0 ? 1 : 0;
    }
}
