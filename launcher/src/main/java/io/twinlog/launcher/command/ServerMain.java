package io.twinlog.launcher.command;

import picocli.CommandLine;

/** Runs a node with the flags of {@code twinlog server}, for programs that have no {@code twinlog} command at hand. */
public final class ServerMain {
    private ServerMain() {}

    public static void main(String[] arguments) throws ReflectiveOperationException {
        ServerCommand.prepareProcess();
        System.exit(new CommandLine(new ServerCommand()).setExpandAtFiles(false).execute(arguments));
    }
}
