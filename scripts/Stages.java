import io.twinlog.bench.NodeComparison;
import io.twinlog.bench.Report;
import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.wave.Wave;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.launcher.command.ClientOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import sun.misc.Signal;

/**
 * Loads the wave once on a running cluster, runs it in stages, and checks the tables. It is for sizes that take minutes to
 * load, and for faults that are made from outside. Each line begins with the Unix time, to be laid beside the nodes' logs.
 *
 * <p>java @conf/common.jvm @conf/bench.jvm -cp 'lib/*' Stages.java --connect HOST:PORT 60000:30 peak:20 80%:signal
 */
@Command(name = "Stages.java")
final class Stages implements Callable<Integer> {
    private static final Duration UNTIL_STOPPED = Duration.ofHours(1);

    @Mixin
    private ClientOptions client;

    @Mixin
    private WaveOptions options;

    @Parameters(
            arity = "1..*",
            paramLabel = "RATE:END",
            description = {
                "RATE is calls a second, 'peak', or a percentage of the last peak.",
                "END is seconds, or 'signal' for the next SIGUSR1. With 'zone', that signal kills a third of the brokers,"
                        + " and the stage ends when their devices are back."
            })
    private List<String> stages;

    private final Semaphore signals = new Semaphore(0);
    private double peak;

    public static void main(String[] words) {
        System.exit(new CommandLine(new Stages())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(words));
    }

    @Override
    public Integer call() {
        Signal.handle(new Signal("USR1"), _ -> signals.release());
        try (Wave wave = Wave.load(client::options, options, Stages::say)) {
            Figures last = Figures.NONE;
            for (String stage : stages) {
                say("begin " + stage);
                last = run(wave, stage.split(":")[0], stage.split(":")[1]);
                say("end %s %s   slowest %.0f ms   disk %s"
                        .formatted(stage, last.summary(), last.maxMs(), last.disk().summary()));
            }
            NodeComparison.check(client.options(), wave.wrongAnswers(), Stages::say);
            Report report = Report.afterChecking(wave, last, Stages::say);
            say(report.toJson().toString());
            return report.exitCode();
        }
    }

    private Figures run(Wave wave, String rate, String end) {
        Duration length = UNTIL_STOPPED;
        switch (end) {
            case "signal" -> stopAfter(wave, signals::acquireUninterruptibly);
            case "zone" -> stopAfter(wave, () -> loseBrokers(wave));
            default -> length = Duration.ofSeconds(Long.parseLong(end));
        }
        Figures figures = wave.driver().run(perSecond(rate), length, second -> say(second.summary()));
        if (figures.rate() == Driver.FLAT_OUT) {
            peak = figures.committedPerSecond();
        }
        return figures;
    }

    private double perSecond(String rate) {
        if (rate.equals("peak")) {
            return Driver.FLAT_OUT;
        }
        return rate.endsWith("%") ? peak * Double.parseDouble(rate.replace("%", "")) / 100 : Double.parseDouble(rate);
    }

    private static void stopAfter(Wave wave, Runnable event) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                event.run();
            } finally {
                wave.driver().stop();
            }
        });
    }

    private void loseBrokers(Wave wave) {
        signals.acquireUninterruptibly();
        say("a third of the brokers die");
        IntStream.range(0, options.brokers / 3).forEach(wave::killBroker);
        try {
            // Only this tells of the backlog's progress, but by itself it would wait for the stage to end too.
            wave.driver().settle(done -> {
                say("  %,d calls of returning devices".formatted(done));
                if (wave.everyDeviceIsIn()) {
                    throw new CancellationException();
                }
            });
        } catch (CancellationException back) {
            say("every device is back");
        }
    }

    private static void say(String line) {
        System.out.printf("%.3f %s%n", System.currentTimeMillis() / 1e3, line);
    }
}
