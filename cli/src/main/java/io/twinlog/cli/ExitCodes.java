package io.twinlog.cli;

import io.twinlog.protocol.Failure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an error into one plain line and an exit code. */
final class ExitCodes {
    static final int FAILED = 1;
    static final int BAD_INPUT = 2;

    private ExitCodes() {}

    static int reportUsage(ParameterException error, String[] arguments) {
        CommandLine command = error.getCommandLine();
        PrintWriter err = command.getErr();
        err.println("twinlog: " + error.getMessage());
        UnmatchedArgumentException.printSuggestions(error, err);
        err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return BAD_INPUT;
    }

    /** Anything unforeseen is thrown again, and so printed with its stack trace. */
    static int report(Exception error, CommandLine command) throws Exception {
        Exception cause = error instanceof UncheckedIOException unchecked ? unchecked.getCause() : error;
        String message = switch (cause) {
            case NoSuchFileException missing -> "there is no file " + missing.getFile();
            case AccessDeniedException denied -> "no permission for " + denied.getFile();
            case IOException _, Failure _, IllegalArgumentException _, IllegalStateException _ -> cause.getMessage();
            case null, default -> throw error;
        };
        command.getErr().println("twinlog: " + message);
        return FAILED;
    }
}
