package io.twinlog.launcher.command;

import io.twinlog.protocol.Failure;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Turns the lines of a settings file into flags, so that both have one set of names and one set of checks. */
@SuppressWarnings("JdkObsolete") // The stack is picocli's.
final class SettingsFile implements IParameterPreprocessor {
    static final String OPTION = "--config";

    private static final int MOST_BYTES = 64 << 10;

    @Override
    public boolean preprocess(Stack<String> arguments, CommandSpec command, ArgSpec option, Map<String, Object> info) {
        if (arguments.isEmpty()) {
            return false;
        }
        String file = arguments.pop();
        List<String> lines;
        try (InputStream in = Files.newInputStream(Path.of(file))) {
            byte[] bytes = in.readNBytes(MOST_BYTES + 1);
            if (bytes.length > MOST_BYTES) {
                throw new ParameterException(
                        command.commandLine(), file + " is over 64 KiB, so it is no settings file");
            }
            lines = new String(bytes, StandardCharsets.UTF_8).lines().toList();
        } catch (IOException e) {
            throw new ParameterException(command.commandLine(), "cannot read the settings file " + file, e);
        }
        Map<String, String> flags = new LinkedHashMap<>();
        for (int number = 1; number <= lines.size(); number++) {
            try {
                SettingLine.parse(lines.get(number - 1)).ifPresent(line -> add(line, Path.of(file), command, flags));
            } catch (InvalidPathException e) {
                throw new ParameterException(
                        command.commandLine(),
                        file + ", line " + number + ": this locale cannot spell the path; set LC_ALL=C.UTF-8",
                        e);
            } catch (IllegalArgumentException e) {
                throw new ParameterException(
                        command.commandLine(), file + ", line " + number + ": " + e.getMessage(), e);
            }
        }
        flags.forEach((flag, value) -> arguments.push(flag + "=" + value));
        arguments.push(file);
        return false;
    }

    private static void add(SettingLine line, Path file, CommandSpec command, Map<String, String> flags) {
        String flag = "--" + line.name();
        if (flag.equals(OPTION) || !command.optionsMap().containsKey(flag)) {
            throw new IllegalArgumentException("there is no setting " + Failure.quote(line.name()));
        }
        if (flags.put(flag, line.value()) != null) {
            throw new IllegalArgumentException(line.name() + " is set twice");
        }
        if (line.name().equals("disk-restored") && !line.value().equalsIgnoreCase("false")) {
            throw new IllegalArgumentException("disk-restored is for one start, and here it would bar a current disk at"
                    + " the next. Remove the line, and give --disk-restored on the command line");
        }
        if (line.name().equals("epoch-above")) {
            throw new IllegalArgumentException(
                    "epoch-above holds for one start. Remove the line, and give --epoch-above on the command line");
        }
        if (line.name().equals("data")) {
            checkFolder(line, file);
        }
    }

    private static void checkFolder(SettingLine line, Path file) {
        // Release 0.2.0 took quotes and comments for part of the name, and may have kept this node's data there.
        if (!line.written().equals(line.value()) && Files.isDirectory(Path.of(line.written()))) {
            throw new IllegalArgumentException("there is a folder named " + Failure.quote(line.written())
                    + ". If it holds this node's data, move it to " + Failure.quote(line.value())
                    + "; otherwise remove it");
        }
        Path folder = Path.of(line.value()).toAbsolutePath().normalize();
        Path besideFile = file.toAbsolutePath().resolveSibling(line.value()).normalize();
        if (!folder.equals(besideFile) && !Files.isDirectory(folder)) {
            throw new IllegalArgumentException(Failure.quote(line.value()) + " could mean " + folder + " or "
                    + besideFile + "; write the whole path");
        }
    }
}
