package io.twinlog.server.runtime;

import io.twinlog.protocol.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    @Override
    public boolean preprocess(Stack<String> arguments, CommandSpec command, ArgSpec option, Map<String, Object> info) {
        if (arguments.isEmpty()) {
            return false;
        }
        String file = arguments.pop();
        List<String> lines;
        try {
            lines = Files.readAllLines(Path.of(file));
        } catch (IOException e) {
            throw new ParameterException(command.commandLine(), "cannot read the settings file " + file, e);
        }
        for (int number = lines.size(); number > 0; number--) {
            String line = lines.get(number - 1).strip();
            if (!line.isEmpty() && !line.startsWith("#")) {
                arguments.push(flag(line, command, file + ", line " + number));
            }
        }
        arguments.push(file);
        return false;
    }

    private static String flag(String line, CommandSpec command, String where) {
        String[] parts = line.split("\\s*=\\s*", 2);
        String name = "--" + parts[0];
        if (parts.length < 2) {
            throw new ParameterException(command.commandLine(), where + ": a setting is written NAME = VALUE");
        }
        if (name.equals(OPTION) || !command.optionsMap().containsKey(name)) {
            throw new ParameterException(
                    command.commandLine(), where + ": there is no setting " + Failure.quote(parts[0]));
        }
        return name + "=" + parts[1];
    }
}
