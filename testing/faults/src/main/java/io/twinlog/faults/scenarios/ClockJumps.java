package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.faults.stage.LogTail;
import io.twinlog.faults.stage.Stage;
import io.twinlog.launcher.NodeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The nodes' wall clocks leap by days, each its own way. Needs libfaketime. */
final class ClockJumps {
    private static final List<String> OFFSETS = List.of("+3d", "-3d", "+400d", "-2h", "+0");

    private static final Pattern DAY = Pattern.compile("(?m)^([0-9-]{10})T");

    private ClockJumps() {}

    static Scenario with(Path libfaketime) {
        return Scenario.of(
                "clock-jumps", "wall clocks leap, with a failover after each leap", stage -> run(stage, libfaketime));
    }

    private static void run(Stage stage, Path libfaketime) {
        expect(Files.exists(libfaketime), libfaketime + " is missing: install libfaketime, or give --libfaketime");
        List<NodeSpec> usual = stage.seats().stream().map(stage.nodes()::spec).toList();
        for (NodeSpec node : usual) {
            setClock(stage, node.name(), "+0");
            Stream<String> faked = Stream.of(
                    "env",
                    "LD_PRELOAD=" + libfaketime,
                    "FAKETIME_TIMESTAMP_FILE=" + clockFile(stage, node.name()),
                    "FAKETIME_CACHE_DURATION=1",
                    "FAKETIME_DONT_FAKE_MONOTONIC=1",
                    "FAKETIME_FORCE_MONOTONIC_FIX=0");
            restartAs(
                    stage,
                    node.withPrefix(Stream.concat(node.prefix().stream(), faked).toList()));
        }
        List<LogTail> logs = stage.seats().stream().map(stage::logFromNow).toList();
        for (int round = 0; round < OFFSETS.size(); round++) {
            stage.chronicle().fault("every clock jumps");
            for (int i = 0; i < usual.size(); i++) {
                setClock(stage, usual.get(i).name(), OFFSETS.get((round + i) % OFFSETS.size()));
            }
            stage.pass(3);
            stage.expectCommits();
            restartAs(stage, stage.nodes().spec(stage.lockManager().getFirst()));
        }
        long days =
                logs.stream().flatMap(log -> log.find(DAY).stream()).distinct().count();
        expect(days >= 3, "the logs show no jump, so nothing was tested");
        usual.forEach(node -> restartAs(stage, node));
    }

    private static void restartAs(Stage stage, NodeSpec node) {
        stage.nodes().define(node);
        stage.nodes().restart(List.of(node.name()));
        stage.awaitReady(List.of(node.name()));
    }

    private static Path clockFile(Stage stage, String node) {
        return stage.site().folder().resolve(node + ".clock");
    }

    private static void setClock(Stage stage, String node, String offset) {
        try {
            Files.writeString(clockFile(stage, node), offset + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
