package io.twinlog.cli;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.json.Problem;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an error into one plain line and an exit code. */
final class ExitCodes {
    static final int OK = 0;
    static final int FAILED = 1;
    static final int BAD_INPUT = 2;
    static final int NOT_MET = 3;
    static final int REFUSED = 4;
    static final int UNKNOWN_OUTCOME = 5;
    static final int DENIED = 6;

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
        Optional<Problem> problem = Problem.of(error);
        if (problem.isPresent()) {
            ErrorCode code = problem.get().code();
            command.getErr()
                    .println("twinlog: " + TextTable.printable(problem.get().message())
                            + tlsHint(problem.get(), command) + " [" + code.label() + "]");
            return of(code);
        }
        Exception cause = error instanceof UncheckedIOException unchecked ? unchecked.getCause() : error;
        String message = switch (cause) {
            case NoSuchFileException missing -> "there is no file " + missing.getFile();
            case AccessDeniedException denied -> "no permission for " + denied.getFile();
            case IOException other -> other.getMessage();
            case IllegalArgumentException wrong -> wrong.getMessage();
            case IllegalStateException wrong -> wrong.getMessage();
            case null, default -> throw error;
        };
        command.getErr().println("twinlog: " + message);
        return cause instanceof IllegalArgumentException ? BAD_INPUT : FAILED;
    }

    /** To a command without TLS, a node with TLS looks like one that does not answer. One that speaks of itself has answered. */
    private static String tlsHint(Problem problem, CommandLine command) {
        OptionSpec authority = command.getCommandSpec().findOption("--tls-ca");
        boolean plain = authority != null && authority.getValue() == null;
        return plain
                        && problem.message().contains("no node is answering")
                        && !problem.message().contains("this node ")
                ? ". If the nodes are running and use TLS, give --tls-ca"
                : "";
    }

    private static int of(ErrorCode code) {
        return switch (code) {
            case UNKNOWN_OUTCOME -> UNKNOWN_OUTCOME;
            case UNAUTHENTICATED, FORBIDDEN -> DENIED;
            case INTERNAL, INCOMPATIBLE -> FAILED;
            case LEASE_ENDED -> NOT_MET;
            default -> code.retryable() ? REFUSED : code.httpStatus() == 409 ? NOT_MET : BAD_INPUT;
        };
    }
}
