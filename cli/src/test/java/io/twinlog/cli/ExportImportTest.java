package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Columns;
import io.twinlog.client.Lease;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Jvm;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Step;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.SequenceInputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ExportImportTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Twinlog db;

    private final PrintStream realOut = System.out;
    private final InputStream realIn = System.in;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.up(folder.resolve("cluster"), 1);
        db = Twinlog.options(cluster.seatAddresses()).connect();
    }

    @AfterAll
    static void stop() {
        db.close();
        cluster.close();
    }

    @BeforeEach
    void createUsers() {
        db.tables()
                .create(TableBuilder.diskTable("users")
                        .key("id", ColumnType.STRING)
                        .column("name", ColumnType.STRING)
                        .column("credit", ColumnType.INT64));
    }

    @AfterEach
    void dropUsers() {
        System.setOut(realOut);
        System.setIn(realIn);
        db.tables().drop("users");
    }

    private void replaceUsers() {
        db.tables().drop("users");
        createUsers();
    }

    private static int twinlog(String words) {
        String[] arguments = (words + " --connect " + cluster.seatAddresses().getFirst()).split(" ", -1);
        return Main.commandFor(arguments).execute(arguments);
    }

    private static Path file(String name, String content) throws IOException {
        return Files.writeString(folder.resolve(name), content.replace('~', '\n'));
    }

    private static String users() {
        return db.reads()
                .list(Scan.of("users"))
                .map(row -> String.join("/", TextValues.cells(row)))
                .collect(Collectors.joining(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a.csv   | ''           | id,name~a,Ada~b,Bo                      | a/Ada/7 b/Bo/(null)
            b.csv   | ''           | id,name~a,                              | a/(null)/7
            c.csv   | ''           | id~a~b                                  | a/old/7 b/(null)/(null)
            d.csv   | ' --replace' | id,name~a,Ada                           | a/Ada/(null)
            e.jsonl | ''           | {"id":"a","name":"Ada"}~{"id":"b"}      | a/Ada/7 b/(null)/(null)
            f.jsonl | ''           | {"id":"a","credit":null}~{"id":"a"}     | a/old/(null)
            g.json  | ''           | [{"id":"a","credit":8},{"id":"b"}]      | a/old/8 b/(null)/(null)
            h.json  | ''           | []                                      | a/old/7
            """)
    void columnsThatTheFileLacksKeepTheirValues(String name, String flags, String content, String expected)
            throws IOException {
        db.put("users", Columns.with("id", "a").and("name", "old").and("credit", 7));
        assertThat(twinlog("import users " + file(name, content) + flags)).isZero();
        assertThat(users()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            a.csv  # UTF-8        # id;name;credit~a;Zoë, B;-7
            b.csv  # UTF-8        # sep=:~id:name:credit~a:Zoë, B:-7
            c.csv  # UTF-16       # id\tname\tcredit~a\tZoë, B\t-7
            d.csv  # windows-1252 # id,name,credit~a,"Zoë, B",-7
            g.csv  # UTF-8        # id, name, credit~a, "Zoë, B", -7.0
            h.csv  # UTF-8        # sep=;~id; name; credit~a; Zoë, B; -7
            e.json # UTF-16       # ~ [~ {"id": "a",~ "name": "Zoë, B", "credit": -7}~]~
            f.json # UTF-8        # {~ "id": "a",~ "name": "Zoë, B"~}~{~ "id": "a", "credit": -7~}
            """)
    void aFileAsPeopleSaveItReadsLikeACleanOne(String name, Charset charset, String content) throws IOException {
        Path file = Files.writeString(folder.resolve(name), content.replace("~", "\r\n"), charset);
        String flags = charset.name().startsWith("UTF") ? "" : " --encoding " + charset.name();
        assertThat(twinlog("import users " + file + flags)).isZero();
        assertThat(users()).isEqualTo("a/Zoë, B/-7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"timed.csv", "timed.jsonl"})
    void rowsKeepWhatWasLeftOfTheirTimeToLive(String name) {
        Steps steps = new Steps();
        steps.put("users", Columns.with("id", "timed")).ttl(Duration.ofHours(1));
        steps.put("users", Columns.with("id", "lasting"));
        db.run(steps);
        long deadline = deadlineOf("timed");
        assertThat(twinlog("export users " + folder.resolve(name))).isZero();
        for (int imports = 0; imports < 2; imports++) {
            assertThat(twinlog("import users " + folder.resolve(name))).isZero();
            assertThat(deadlineOf("timed")).isBetween(deadline, deadline + 120_000);
            assertThat(db.get("users", Columns.with("id", "lasting"))
                            .orElseThrow()
                            .isNull(Table.TTL))
                    .isTrue();
            replaceUsers();
        }
    }

    @Test
    void aWholeRowLosesATimeToLiveThoughItsTableHadNoneWhenTheImportBegan() {
        Table before = db.tables().schema().table("users");
        RowLoader loader = new RowLoader(db, before, Step.RowOperation.UPSERT);
        Steps steps = new Steps();
        steps.put("users", Columns.with("id", "a")).ttl(Duration.ofHours(1));
        db.run(steps);
        loader.add(RowLoader.Line.of(
                1, Map.of("id", Value.of("a"), "name", Value.of("Ada"), "credit", Value.of(1)), before));
        loader.finish();
        Row row = db.get("users", Columns.with("id", "a")).orElseThrow();
        assertThat(row.getString("name")).isEqualTo("Ada");
        assertThat(row.isNull(Table.TTL)).isTrue();
    }

    @Test
    void aLaterLineClearsTheTimeToLiveOfAnEarlierOne() throws IOException {
        Path file = Files.writeString(folder.resolve("twice.csv"), "id,name,$ttlMs\nk,trial,3600000\nk,paid,\n");
        assertThat(twinlog("import users " + file)).isZero();
        assertThat(db.get("users", Columns.with("id", "k")).orElseThrow().isNull(Table.TTL))
                .isTrue();
    }

    @Test
    void anEmptyTimeToLiveLeavesATableWithoutExpiry() throws IOException {
        Path file = Files.writeString(folder.resolve("lasting.csv"), "id,name,$ttlMs\nk,paid,\n");
        assertThat(twinlog("import users " + file)).isZero();
        assertThat(db.tables().schema().table("users").expires()).isFalse();
    }

    /** Without its compiler, the export is slow enough to be stopped. Should it finish first, it must leave no draft either. */
    @Test
    void aStoppedExportLeavesNoDraft(@TempDir Path target) throws IOException, InterruptedException {
        String name = "x".repeat(200_000);
        IntStream.range(0, 100)
                .forEach(i -> db.put("users", Columns.with("id", "k" + i).and("name", name)));
        List<String> words = List.of(
                "export",
                "users",
                target + "/out.csv",
                "--connect",
                String.join(",", cluster.seatAddresses()),
                "--timeout-ms",
                "100000");
        Process export = Jvm.process(List.of(), List.of("-Xint"), "io.twinlog.cli.Main", words)
                .start();
        try {
            assertThat(Waiting.until(
                            () -> Stream.of(target.toFile().listFiles()).anyMatch(file -> file.length() > 0),
                            Duration.ofSeconds(100)))
                    .isTrue();
            export.destroy();
            export.waitFor();
            assertThat(target).isDirectoryNotContaining("glob:**.partial");
        } finally {
            export.destroyForcibly();
        }
    }

    private static long deadlineOf(String id) {
        return db.get("users", Columns.with("id", id)).orElseThrow().getLong(Table.TTL);
    }

    @ParameterizedTest
    @ValueSource(strings = {",", "§", "→"})
    void noCellIsAFormulaAndARoundTripKeepsIt(String delimiter) throws IOException {
        List<String> names =
                List.of("=HYPERLINK(\"x\")", "+1", "-1", "@a", "\t=1", " =1", "＝1", "'=1", "''-1", "'", "'tis", "§→¢");
        for (int i = 0; i < names.size(); i++) {
            db.put(
                    "users",
                    Columns.with("id", "=" + (char) ('a' + i))
                            .and("name", names.get(i))
                            .and("credit", -7));
        }
        Path file = folder.resolve("formulas.csv");
        assertThat(twinlog("export users " + file + " --delimiter " + delimiter))
                .isZero();
        CSVFormat format = CSVFormat.RFC4180.builder().setDelimiter(delimiter).get();
        assertThat(CSVParser.parse(Files.readString(file), format).stream().skip(1))
                .hasSameSizeAs(names)
                .allSatisfy(record -> {
                    assertThat(record.get(0)).startsWith("'=");
                    assertThat(record.get(1)).matches("(?s)['§].*");
                    assertThat(record.get(2)).isEqualTo("-7");
                });

        replaceUsers();
        assertThat(twinlog("import users " + file + " --delimiter " + delimiter))
                .isZero();
        List<Row> rows = db.reads().list(Scan.of("users")).toList();
        assertThat(rows).map(row -> row.getString("name")).isEqualTo(names);
    }

    @Test
    void aRowThatNeverEndsIsRefused() throws IOException {
        Path file = file("open.csv", "id,name~a,\"" + "x~".repeat(Limits.REQUEST_BYTES));
        assertThat(twinlog("import users " + file)).isEqualTo(ExitCodes.BAD_INPUT);
    }

    /** An export flushes standard output after each page, which is when this replaces the table. */
    @Test
    void anExportOfATableThatIsReplacedMeanwhileFailsAndKeepsTheOldFile() throws IOException {
        String rows = IntStream.rangeClosed(0, Limits.SCAN_ROWS)
                .mapToObj(i -> "k" + i)
                .collect(Collectors.joining("~", "id~", ""));
        Path file = file("good.csv", rows);
        assertThat(twinlog("import users " + file)).isZero();
        System.setOut(new PrintStream(OutputStream.nullOutputStream()) {
            @Override
            public boolean checkError() {
                replaceUsers();
                return false;
            }
        });

        assertThat(twinlog("export users " + file)).isEqualTo(ExitCodes.BAD_INPUT);
        assertThat(file).hasContent(rows.replace('~', '\n'));
    }

    @Test
    void anImportIntoATableThatIsReplacedMeanwhileFails() {
        System.setIn(new ByteArrayInputStream("{\"id\": \"a\"}\n".getBytes(UTF_8)) {
            @Override
            public void close() {
                replaceUsers();
            }
        });
        assertThat(twinlog("import users")).isEqualTo(ExitCodes.BAD_INPUT);
    }

    @Test
    void aNameThatEndsInTsvMeansCellsBetweenTabs() throws IOException {
        assertThat(twinlog("import users " + file("rows.tsv", "id\tname~a\tLovelace, Ada")))
                .isZero();
        Path exported = folder.resolve("exported.TSV");
        assertThat(twinlog("export users " + exported)).isZero();
        assertThat(Files.readString(exported)).startsWith("\"id\"\t\"name\"\t").contains("\"Lovelace, Ada\"");
    }

    /** The action runs once the command has begun, and before it has read a row. */
    private static void giveAsInput(String text, Runnable action) {
        System.setIn(new SequenceInputStream(
                new ByteArrayInputStream(new byte[0]) {
                    @Override
                    public void close() {
                        action.run();
                    }
                },
                new ByteArrayInputStream(text.replace('~', '\n').getBytes(UTF_8))));
    }

    @Test
    void anImportKeepsAColumnThatWasAddedMeanwhile() {
        giveAsInput("id,name,credit~a,Ada,1~", () -> {
            db.tables().change("users", TableChange.NONE.add("tier", ColumnType.STRING));
            db.put("users", Columns.with("id", "a").and("tier", "gold"));
        });
        assertThat(twinlog("import users --format csv")).isZero();
        assertThat(users()).isEqualTo("a/Ada/1/gold");
    }

    @Test
    void anImportWritesNothingIntoAColumnThatHasTakenTheNameOfAnother() {
        giveAsInput("id,name~a,Ada~", ExportImportTest::passOnTheName);
        assertThat(twinlog("import users --format csv")).isEqualTo(ExitCodes.BAD_INPUT);
        assertThat(users()).isEmpty();
    }

    private static void passOnTheName() {
        db.tables().change("users", TableChange.NONE.rename("name", "former"));
        db.tables().change("users", TableChange.NONE.add("name", ColumnType.STRING));
    }

    private int exportTwoPages(Path file, Runnable between) throws IOException {
        String rows = IntStream.rangeClosed(0, Limits.SCAN_ROWS)
                .mapToObj(i -> "k" + i + ",kept")
                .collect(Collectors.joining("~", "id,name~", ""));
        assertThat(twinlog("import users " + file("pages.csv", rows))).isZero();
        AtomicBoolean done = new AtomicBoolean();
        System.setOut(new PrintStream(OutputStream.nullOutputStream()) {
            @Override
            public boolean checkError() {
                if (!done.getAndSet(true)) {
                    between.run();
                }
                return false;
            }
        });
        return twinlog("export users " + file);
    }

    @Test
    void anExportKeepsToItsColumnsWhenANamePassesToAnother() throws IOException {
        Path file = folder.resolve("renamed.csv");
        assertThat(exportTwoPages(file, ExportImportTest::passOnTheName)).isZero();
        assertThat(Files.readAllLines(file).stream()
                        .filter(line -> line.contains("kept"))
                        .count())
                .isEqualTo(Limits.SCAN_ROWS + 1);
    }

    @Test
    void anExportFailsIfOneOfItsColumnsIsDropped() throws IOException {
        Runnable drop = () -> db.tables().change("users", TableChange.NONE.drop("name"));
        assertThat(exportTwoPages(folder.resolve("dropped.jsonl"), drop)).isEqualTo(ExitCodes.BAD_INPUT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"id\": \"a\", \"level\": -0, \"credit\": -0}",
                "[{\"id\": \"a\", \"level\": -0, \"credit\": -0}]"
            })
    void aDoubleThatIsWrittenAsMinusZeroKeepsItsSign(String content) throws IOException {
        db.tables().change("users", TableChange.NONE.add("level", ColumnType.DOUBLE));
        assertThat(twinlog("import users " + file("zero.json", content))).isZero();
        assertThat(users()).isEqualTo("a/(null)/0/-0.0");
    }

    @Test
    void onlyARowThatGivesEveryColumnLosesItsLease() throws IOException {
        db.tables()
                .create(TableBuilder.memoryTable("held")
                        .key("id", ColumnType.STRING)
                        .column("n", ColumnType.INT64));
        try (Lease lease = db.leases().hold(Duration.ofMinutes(1), _ -> {})) {
            Steps steps = new Steps();
            steps.put("held", Columns.with("id", "a")).lease(lease);
            steps.put("held", Columns.with("id", "b")).lease(lease);
            db.run(steps);
            assertThat(twinlog("import held " + file("held.jsonl", "{\"id\":\"a\"}~{\"id\":\"b\",\"n\":1}")))
                    .isZero();
            assertThat(db.reads().list(Scan.of("held")))
                    .map(row -> row.stored().leaseNumber() != 0)
                    .containsExactly(true, false);
        }
    }

    @Test
    void anImportSaysWhenItsRowsOverwriteEachOther() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        System.setOut(new PrintStream(out));
        assertThat(twinlog("import users " + file("twice.csv", "id,name~a,1~b,2~a,3~a,4~b,5")))
                .isZero();
        assertThat(out.toString(StandardCharsets.UTF_8)).contains("5 rows imported, of which 3 overwrote", "line 4");
    }

    @Test
    void aBackupToStandardOutputCanBeRestored() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        System.setOut(new PrintStream(out));
        assertThat(twinlog("backup --to -")).isZero();
        Path backup = Files.write(folder.resolve("piped"), out.toByteArray());
        String[] restore = {
            "restore",
            "--from",
            backup.toString(),
            "--data",
            folder.resolve("restored").toString()
        };
        assertThat(Main.commandFor(restore).execute(restore)).isZero();
    }
}
