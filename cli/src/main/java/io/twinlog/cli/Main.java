package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.bench.command.BenchCommand;
import io.twinlog.bench.command.DemoCommand;
import io.twinlog.cli.operate.BackupCommand;
import io.twinlog.cli.operate.CertsCommand;
import io.twinlog.cli.operate.CredentialsCommand;
import io.twinlog.cli.operate.RecoverCommand;
import io.twinlog.launcher.ClusterCommand;
import io.twinlog.launcher.command.ServerCommand;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code twinlog} command. */
@Command(
        name = "twinlog",
        description = "A clustered transactional table store with disk tables and memory tables.",
        synopsisSubcommandLabel = "COMMAND")
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the release.")
    boolean version;

    /** In the order of the help. */
    public static Map<String, Supplier<CommandLine>> subcommands() {
        Map<String, Supplier<CommandLine>> all = new LinkedHashMap<>();
        // Running a cluster.
        all.put("demo", () -> new CommandLine(new DemoCommand()));
        all.put("server", () -> new CommandLine(new ServerCommand()));
        all.put("cluster", () -> new CommandLine(new ClusterCommand()));
        all.put("certs", () -> new CommandLine(new CertsCommand()));
        all.put("credentials", () -> new CommandLine(new CredentialsCommand()));
        all.put("backup", () -> new CommandLine(new BackupCommand()));
        all.put("restore", () -> new CommandLine(new RestoreCommand()));
        all.put("recover", () -> new CommandLine(new RecoverCommand()));

        all.put("standby", () -> new CommandLine(new StandbyCommand()));
        // Using one.
        all.put("status", () -> new CommandLine(new StatusCommand()));
        all.put("top", () -> new CommandLine(new TopCommand()));
        all.put("slow-calls", () -> new CommandLine(new SlowCallsCommand()));
        all.put("clients", () -> new CommandLine(new ClientsCommand()));
        all.put("audit", () -> new CommandLine(new AuditCommand()));
        all.put("verify", () -> new CommandLine(new VerifyCommand()));
        all.put("table", () -> new CommandLine(new TableCommand()));
        all.put("index", () -> new CommandLine(new IndexCommand()));
        all.put("get", () -> new CommandLine(new RowCommand.Get()));
        all.put("put", () -> new CommandLine(new RowCommand.Put()));
        all.put("update", () -> new CommandLine(new RowCommand.Update()));
        all.put("delete", () -> new CommandLine(new RowCommand.Delete()));
        all.put("scan", () -> new CommandLine(new ScanCommand()));
        all.put("count", () -> new CommandLine(new CountCommand()));
        all.put("tx", () -> new CommandLine(new TxCommand()));
        all.put("watch", () -> new CommandLine(new WatchCommand()));
        all.put("lease", () -> new CommandLine(new LeaseCommand()));
        all.put("locks", () -> new CommandLine(new LocksCommand()));
        all.put("export", () -> new CommandLine(new ExportCommand()));
        all.put("import", () -> new CommandLine(new ImportCommand()));
        all.put("clock", () -> new CommandLine(new ClockCommand()));
        all.put("seats", () -> new CommandLine(new SeatsCommand()));

        // Running brokers on one.
        all.put("users", () -> new CommandLine(new UsersCommand()));
        all.put("permissions", () -> new CommandLine(new PermissionsCommand()));
        all.put("limits", () -> new CommandLine(new LimitsCommand()));
        all.put("tenants", () -> new CommandLine(new TenantsCommand()));
        all.put("devices", () -> new CommandLine(new DevicesCommand()));
        all.put("sessions", () -> new CommandLine(new SessionsCommand()));
        all.put("brokers", () -> new CommandLine(new BrokersCommand()));
        all.put("agent", () -> new CommandLine(new AgentCommand()));

        // Measuring one.
        all.put("bench", () -> new CommandLine(new BenchCommand()));

        return all;
    }

    public static void main(String[] arguments) throws ReflectiveOperationException {
        if (arguments.length > 0 && arguments[0].equals("server")) {
            ServerCommand.prepareProcess();
        }
        runAndExit(commandFor(arguments), arguments);
    }

    public static void runAndExit(CommandLine command, String[] arguments) {
        command.setOut(new PrintWriter(System.out, true, UTF_8)).setErr(new PrintWriter(System.err, true, UTF_8));
        System.exit(command.execute(arguments));
    }

    static CommandLine commandFor(String... arguments) {
        return commandFor(subcommands(), arguments);
    }

    /** Builds only the subcommand that was named, since reading the annotations of all of them slows every start. */
    public static CommandLine commandFor(Map<String, Supplier<CommandLine>> subcommands, String... arguments) {
        Map<String, Supplier<CommandLine>> wanted = new LinkedHashMap<>(subcommands);
        if (arguments.length > 0 && wanted.containsKey(arguments[0])) {
            wanted.keySet().removeIf(name -> !name.equals(arguments[0]));
        }
        CommandLine root = new CommandLine(new Main());
        wanted.forEach((name, subcommand) -> root.addSubcommand(name, subcommand.get()));
        root.getCommandSpec().versionProvider(() -> new String[] {
            "twinlog " + ResourceBundle.getBundle("io.twinlog.cli.build").getString("version")
        });
        return root.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler(ExitCodes::reportUsage)
                .setExecutionExceptionHandler((error, command, parsed) -> ExitCodes.report(error, command));
    }
}
