package io.twinlog.cli;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.Users;
import io.twinlog.cli.users.ArtemisUsers;
import io.twinlog.cli.users.EmqxArchive;
import io.twinlog.cli.users.EmqxUsers;
import io.twinlog.cli.users.ImportedUser;
import io.twinlog.cli.users.MosquittoUsers;
import io.twinlog.cli.users.RabbitMqUsers;
import io.twinlog.cli.users.UserFile;
import io.twinlog.client.Columns;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.command.Progress;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.json.Records;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Add the users of another broker's file, with their hashes.",
            "It reads the whole file first, and changes nothing if any entry is bad. Users that exist are left as they are."
        })
final class ImportUsersCommand extends BrokerCommand {
    private static final int BATCH = 1000;

    enum Format {
        MOSQUITTO,
        EMQX,
        RABBITMQ,
        ARTEMIS
    }

    public record Counts(long added, long replaced, long unchanged, long bad) {}

    @Parameters(paramLabel = "FILE", description = "Or - for standard input.")
    String file = "";

    @Option(
            names = "--format",
            required = true,
            paramLabel = "NAME",
            description = "mosquitto, emqx, rabbitmq or artemis.")
    Format format = Format.MOSQUITTO;

    @Option(
            names = "--replace",
            description = "Give users that exist the file's password, and any roles and tenant. Disabled ones stay so.")
    boolean replace;

    @Option(names = "--skip-bad", description = "Import the entries that can be read, and list the others.")
    boolean skipBad;

    @Option(names = "--roles-file", paramLabel = "FILE", description = "For artemis: its artemis-roles.properties.")
    @Nullable
    String rolesFile;

    @Option(
            names = "--hash",
            paramLabel = "ALGORITHM",
            description =
                    "For emqx, whose files may not say: digest, plain, or a digest and rounds such as pbkdf2-sha256:4096.")
    String hash = "";

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "Of a file with no byte order mark. Default: UTF-8, and ISO-8859-1 for artemis.")
    @Nullable
    Charset encoding;

    @Mixin
    UserOptions forAll = new UserOptions();

    @Override
    int run(Twinlog db) throws IOException {
        UserFile read = read();
        List<String> problems = read.problems();
        if (skipBad || problems.size() > 1) {
            problems.forEach(problem -> warn(problem));
        }
        if (!skipBad && !problems.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure(problems.getFirst() + ". Nothing was imported, since the file has "
                    + Words.count(read.problemCount(), "problem") + "; --skip-bad imports the rest");
        } else if (read.users().isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure("the file has no users");
        }
        long existing = write(db, read.users());
        read.users().stream()
                .filter(user -> !user.enabled())
                .forEach(user ->
                        warn(user.name() + " has its broker's default password, so the import does not enable it"));
        Counts counts = new Counts(
                read.users().size() - existing, replace ? existing : 0, replace ? 0 : existing, read.problemCount());
        return report(
                Records.json(counts),
                Words.count(counts.added(), "user") + " added"
                        + (existing == 0
                                ? ""
                                : ", " + existing + (replace ? " replaced" : " left as they were (see --replace)"))
                        + (counts.bad() == 0 ? "" : ", " + counts.bad() + " skipped"));
    }

    private void warn(String text) {
        spec.commandLine().getErr().println(TextTable.printable(text));
    }

    private UserFile read() throws IOException {
        if ((rolesFile != null && format != Format.ARTEMIS) || (!hash.isEmpty() && format != Format.EMQX)) {
            throw ErrorCode.BAD_REQUEST.failure("--roles-file is only for artemis, and --hash only for emqx");
        }
        Charset unmarked = encoding != null ? encoding : format == Format.ARTEMIS ? ISO_8859_1 : UTF_8;
        try (BufferedInputStream in = new BufferedInputStream(open(file));
                InputStream roles = rolesFile == null ? InputStream.nullInputStream() : open(rolesFile)) {
            if (format == Format.EMQX && EmqxArchive.isGzip(in)) {
                return EmqxArchive.read(in, new EmqxUsers(hash));
            }
            FileText text = new FileText(in, unmarked);
            UserFile users = new UserFile(text.reader(), text::rowBegins);
            switch (format) {
                case MOSQUITTO -> MosquittoUsers.read(users);
                case EMQX -> new EmqxUsers(hash).read(users, text.peekFirstLine());
                case RABBITMQ -> RabbitMqUsers.read(users);
                case ARTEMIS -> ArtemisUsers.read(users, new FileText(roles, unmarked).reader());
            }
            return users;
        }
    }

    /** Returns how many of them existed. */
    private long write(Twinlog db, Collection<ImportedUser> all) {
        Users users = new Users(tables, _ -> {});
        users.create(db).join();
        AtomicLong written = new AtomicLong();
        try (Progress _ = new Progress(() -> written + " of " + Words.count(all.size(), "user") + " imported")) {
            long existing = 0;
            for (List<ImportedUser> batch :
                    all.stream().gather(Gatherers.windowFixed(BATCH)).toList()) {
                existing += writeBatch(
                        db,
                        users.table(),
                        batch.parallelStream()
                                .map(ImportedUser::withoutBlankPassword)
                                .toList());
                written.addAndGet(batch.size());
            }
            return existing;
        }
    }

    private long writeBatch(Twinlog db, String table, List<ImportedUser> batch) {
        Steps steps = new Steps();
        List<RowStep> before = new ArrayList<>();
        for (ImportedUser user : batch) {
            Columns key = with("name", user.name());
            Columns row = key.and("keyHash", user.keyHash()).and(forAll.columnsWith(user.roles(), user.tenant()));
            RowStep old = steps.get(table, key);
            before.add(old);
            steps.when(
                    old.missing(),
                    () -> steps.insert(table, row.and("enabled", user.enabled()))
                            .quiet(),
                    () -> {
                        if (replace) {
                            steps.update(table, user.enabled() ? row : row.and("enabled", false))
                                    .quiet();
                        }
                    });
        }
        Result result = db.run(steps);
        List<ImportedUser> written = IntStream.range(0, batch.size())
                .filter(i -> replace || result.row(before.get(i)).isEmpty())
                .mapToObj(batch::get)
                .toList();
        if (!written.isEmpty()) {
            audit(db, "import users", describe(written));
        }
        return before.stream().filter(old -> result.row(old).isPresent()).count();
    }

    /** The names come last, since the trail may cut them short. */
    private String describe(List<ImportedUser> users) {
        return "count=%d replace=%b options=%s roles=%s names=%s"
                .formatted(
                        users.size(),
                        replace,
                        forAll.arguments(),
                        users.stream()
                                .flatMap(user -> user.roles().stream())
                                .distinct()
                                .toList(),
                        users.stream().map(ImportedUser::name).toList());
    }
}
