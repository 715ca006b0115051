package io.twinlog.cli;

import static io.twinlog.cli.Http.json;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.Broker;
import io.twinlog.broker.ConnectionListener;
import io.twinlog.broker.Request;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.server.admin.BackupSource;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client commands, against a real node. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientCommandsTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;

    private record Ran(int exitCode, String out, String err) {
        String ok() {
            assertThat(exitCode).as(err).isZero();
            return out;
        }

        String failed(int expected) {
            assertThat(exitCode).as(out + err).isEqualTo(expected);
            return err;
        }
    }

    @BeforeAll
    static void start() {
        cluster = LocalCluster.up(folder.resolve("cluster"), 1);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** The words of a command line, and then any arguments that hold spaces. */
    private static Ran twinlog(String words, String... more) {
        return run(Stream.of(
                        Stream.of(words.split(" ", -1)),
                        Stream.of(more),
                        Stream.of("--connect", cluster.seatAddresses().getFirst()))
                .flatMap(part -> part)
                .toArray(String[]::new));
    }

    private static Ran run(String... arguments) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        StringWriter err = new StringWriter();
        PrintStream real = System.out;
        System.setOut(new PrintStream(out, true, UTF_8));
        try {
            int exitCode =
                    Main.commandFor(arguments).setErr(new PrintWriter(err)).execute(arguments);
            return new Ran(exitCode, out.toString(UTF_8), err.toString());
        } finally {
            System.setOut(real);
        }
    }

    @Test
    void rowsAreScannedAndDeletedByTopic() {
        twinlog("table create topics --storage memory --key tenant:string,topic:string --column qos:int64")
                .ok();
        List.of("a/1/x", "a/1/y", "a/#", "ab")
                .forEach(topic ->
                        twinlog("put topics tenant=t qos=1 topic=" + topic).ok());

        assertThat(twinlog("scan topics --matches-filter topic=+/+/x --columns topic --json")
                        .ok()
                        .lines())
                .containsExactly("{\"topic\":\"a/1/x\"}");
        assertThat(twinlog("scan topics --matches-topic topic=a --columns qos,topic")
                        .ok()
                        .split("\\s+", -1))
                .containsSubsequence("1", "a/#")
                .doesNotContain("t", "ab");
        assertThat(twinlog("count topics --matches-filter topic=a#").err()).contains("not a whole level");
        assertThat(twinlog("delete topics tenant=t --starts-with topic=a/").ok())
                .endsWith(": 3\n");
    }

    @Test
    void aTableIsChangedAndCountedAndAKeyedTransactionRunsOnce() {
        twinlog("table create tiers --storage disk --key id:int64 --column old:string,n:int64")
                .ok();
        twinlog("put tiers id=1 old=x --ttl-ms 600000").ok();
        twinlog("table change tiers --add tier:int64=7 --drop old --rename n=runs")
                .ok();
        assertThat(twinlog("table describe tiers").ok()).contains("int64 = 7").doesNotContain("old");
        String add = """
                {"steps": [{"op": "add", "table": "tiers", "key": {"id": 1}, "by": {"runs": 1}}]}""";
        assertThat(twinlog("tx --idempotency-key k", add).ok())
                .isEqualTo(twinlog("tx --idempotency-key k", add).ok());

        assertThat(json(twinlog("scan tiers --json").ok())).isEqualTo(json("{\"id\": 1, \"runs\": 1, \"tier\": 7}"));
        assertThat(twinlog("count tiers --from id=1").ok()).isEqualTo("1\n");
        twinlog("table drop tiers").ok();
    }

    @Test
    void permissionsAreGivenCheckedAndRemoved() {
        twinlog("users add ada --roles pumps --generate --tables acl").ok();
        twinlog("permissions allow plant/%c/# news --role pumps --tables acl").ok();
        twinlog("permissions deny plant/+/config --publish --all --tables acl").ok();

        assertThat(twinlog("permissions check plant/p1/config --user ada --client p1 --tables acl")
                        .ok())
                .isEqualTo("publish: denied\nsubscribe: allowed\n");
        assertThat(twinlog("permissions allow a/#/b --user ada --tables acl").failed(2))
                .contains("a/#/b", "after a #");
        assertThat(twinlog("permissions allow a --tables acl").failed(2)).contains("--role");
        twinlog("permissions allow a --user ada --role pumps --tables acl").failed(2);
        assertThat(twinlog("permissions remove news olds --role pumps --tables acl")
                        .failed(3))
                .contains("olds");
        assertThat(twinlog("permissions list --role pumps --json --tables acl").ok())
                .hasLineCount(4)
                .contains("news");

        twinlog("permissions remove plant/%c/# news --role pumps --tables acl").ok();
        twinlog("permissions remove plant/+/config --deny --all --tables acl").ok();
        twinlog("users change ada --roles= --tables acl").ok();
        assertThat(twinlog("permissions list --json --tables acl").ok()).isEmpty();
        assertThat(twinlog("permissions check news --user ada --tables acl").ok())
                .doesNotContain("allowed");
    }

    @Test
    void devicesAreListedCountedAndKicked() {
        twinlog("brokers init").ok();
        byte[] key =
                twinlog("users add ada --tenant acme --generate").ok().strip().getBytes(UTF_8);
        twinlog("limits set 5 --tenant acme").ok();
        try (Broker broker = Broker.of("b1", cluster.seatAddresses(), Twinlog::options)
                .ttl(Duration.ofMinutes(5))
                .open()) {
            CompletableFuture<ConnectionListener.Why> closed = new CompletableFuture<>();
            broker.admit(new Request("pump\n1", "ada", key, "10.0.0.7:4000"), closed::complete)
                    .join();
            broker.admit(new Request("valve", "ada", key, null), why -> {}).join();

            assertThat(twinlog("devices list --tenant acme --broker b1 --user ada")
                            .ok())
                    .hasLineCount(3)
                    .contains("10.0.0.7:4000");
            assertThat(json(twinlog("devices list --prefix pu --json").ok())
                            .get("client")
                            .asText())
                    .isEqualTo("pump\n1");
            assertThat(List.of("--user", "--tenant", "--broker", "--prefix"))
                    .allMatch(option -> twinlog("devices list --json " + option + " other")
                            .ok()
                            .isEmpty());
            assertThat(twinlog("limits list").ok()).containsPattern("tenant:acme +5 +2");
            assertThat(twinlog("permissions allow news --user ada").failed(3)).contains("--force");
            assertThat(twinlog("devices kick nobody").failed(3)).contains("nobody");

            twinlog("devices kick", "pump\n1").ok();
            assertThat(closed.join()).isEqualTo(ConnectionListener.Why.KICKED);
        }
        twinlog("limits remove --tenant acme").ok();
        assertThat(twinlog("limits list --json").ok()).isEmpty();
    }

    @Test
    void ownerlessSessionsAreAssignedAndBrokersForgotten() {
        twinlog("sessions assign --tables old --same-name").ok();
        twinlog("sessions assign --tables old --user ada --prefix p7-").ok();
        twinlog("sessions assign --tables old --user ada --first-user").failed(2);
        assertThat(twinlog("sessions heirs --tables old").ok())
                .containsPattern("p7- +user +ada")
                .contains("same_name");

        try (Broker broker = Broker.of("gone", cluster.seatAddresses(), Twinlog::options)
                .tables("old")
                .open()) {
            broker.ready().join();
            broker.sessionAudit().list(List.of(), false);
            broker.sessionAudit().list(List.of("pump"), false);
        }
        assertThat(twinlog("sessions brokers --tables old").ok()).containsPattern("gone +false");
        assertThat(json(twinlog("sessions forget gone --tables old --json").ok()))
                .hasToString("{\"sessions\":1}");
        assertThat(twinlog("sessions forget gone --tables old").failed(3)).contains("gone");
    }

    @Test
    void rowsAreWrittenReadAndDeleted() {
        twinlog("table create subs --storage memory --key conn:string,topic:string --column qos:int64")
                .ok();
        twinlog("put subs conn=c1 topic=a=b qos=1").ok();
        twinlog("put subs", "{\"conn\": \"c1\", \"topic\": \"\\u001b[2J\"}").ok();
        twinlog("put subs conn=c2 topic=t qos=2").ok();

        assertThat(twinlog("scan subs --prefix conn=c1").ok()).isEqualTo("""
                conn  topic      qos
                c1    \\u001b[2J  (null)
                c1    a=b        1
                """);
        assertThat(json(twinlog("get subs conn=c2 topic=t --stale --json").ok())
                        .at("/results/0/row/qos")
                        .asInt())
                .isEqualTo(2);
        assertThat(twinlog("delete subs --prefix conn=c1").ok()).endsWith(": 2\n");
        assertThat(twinlog("tx --json", "{\"steps\": [{\"op\": \"scan\", \"table\": \"subs\"}]}")
                        .ok())
                .doesNotContain("c1");
        twinlog("table drop subs").ok();
        assertThat(twinlog("table list").ok()).doesNotContain("subs");
    }

    @Test
    void exitCodesTellFailuresApart() {
        twinlog("table create codes --storage disk --key id:int64 --column on:bool")
                .ok();
        twinlog("put codes id=1 on=true").ok();

        twinlog("get codes id=2").failed(ExitCodes.NOT_MET);
        twinlog("delete codes id=1 --expect on=false").failed(ExitCodes.NOT_MET);
        assertThat(twinlog("put codes id=one").failed(ExitCodes.BAD_INPUT))
                .startsWith("twinlog: id: expected an int64");
        assertThat(twinlog("get cods id=1").failed(ExitCodes.BAD_INPUT)).contains("no table \"cods\"");
        assertThat(twinlog("scan codes --limt 1").failed(ExitCodes.BAD_INPUT)).contains("--limit");
        assertThat(twinlog("tx absent.json").failed(ExitCodes.FAILED)).contains("there is no file absent.json");
        assertThat(json(twinlog("put codes id=1 --insert --json").out())
                        .at("/error/code")
                        .asText())
                .isEqualTo("row_exists");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            status --connect 127.0.0.1                    | HOST:PORT
            status --connect 127.0.0.1:1 --timeout-ms 0   | a timeout must be above zero
            status --connect 127.0.0.1:1 --tls-ca=        | TWINLOG_TLS_CA is empty
            """)
    void aBadArgumentIsBadInput(String line, String message) {
        assertThat(run(line.split(" ", -1)).failed(ExitCodes.BAD_INPUT)).contains(message);
    }

    @Test
    void aClusterOfNoNodesIsBadInput() {
        Ran ran = run(
                "cluster", "up", "--nodes", "0", "--dir", folder.resolve("none").toString());
        assertThat(ran.failed(ExitCodes.BAD_INPUT)).contains("--nodes must be");
    }

    @ParameterizedTest
    @ValueSource(strings = {"status --timeout-ms 500", "status --timeout-ms 3500", "table list --timeout-ms 500"})
    void anHttpAddressIsNamedAsTheLikelyCause(String words) {
        Ran ran = run((words + " --connect " + cluster.httpAddresses().getFirst()).split(" ", -1));
        assertThat(ran.failed(ExitCodes.REFUSED)).contains("an HTTP address");
    }

    @Test
    void theVersionIsTheBuilds() {
        assertThat(run("--version").ok()).matches("twinlog \\d+\\.\\d+\\.\\d+\\S*\n");
    }

    @Test
    void oneRowIsCountedInTheSingular() {
        twinlog("table create single --storage memory --key id:string").ok();
        twinlog("put single id=a").ok();
        String file = folder.resolve("single.csv").toString();

        assertThat(twinlog("export single", file).ok()).isEqualTo("1 row exported\n");
        assertThat(twinlog("import single", file).ok()).isEqualTo("1 row imported\n");
    }

    @Test
    void indexesLeasesAndStatus() {
        twinlog("table create owners --storage memory --key id:string --column owner:string")
                .ok();
        String lease = twinlog("lease grant --ttl-ms 60000").ok().strip();
        twinlog("put owners id=a owner=x --lease " + lease).ok();
        twinlog("index create owners by_owner --columns owner --unique").ok();

        assertThat(twinlog("table describe owners").ok()).containsPattern("by_owner +owner +yes +ready");
        assertThat(twinlog("scan owners --index by_owner --prefix owner=x --json")
                        .ok())
                .isEqualTo("{\"id\":\"a\",\"owner\":\"x\"}\n");
        assertThat(twinlog("lease list").ok()).contains(lease);
        twinlog("lease renew " + lease).ok();
        twinlog("lease end " + lease).ok();
        twinlog("lease renew " + lease).failed(ExitCodes.NOT_MET);
        twinlog("index drop owners by_owner").ok();
        assertThat(twinlog("locks").ok()).startsWith("TRANSACTION");
        assertThat(twinlog("status").ok()).contains("NO more nodes may go down").containsPattern("n1 .* leader");
    }

    @Test
    void aSeatIsAddedAndRemoved() {
        NodeSpec ports = NodeSpec.onLoopback(1).getFirst();
        cluster.define(NodeSpec.of("n2", "r2", ports.seat(), ports.http()));
        cluster.start("n2");
        twinlog("seats add n2=" + ports.seat()).ok();
        assertThat(json(twinlog("status --json").ok()).get("seats")).hasSize(2);
        twinlog("seats remove n3").failed(ExitCodes.BAD_INPUT);
        twinlog("seats replace n1 n2=" + ports.seat()).failed(ExitCodes.BAD_INPUT);
        twinlog("seats remove n2").ok();
        twinlog("seats remove n2").ok();
        cluster.forget("n2");
        twinlog("table create after --storage disk --key id:string").ok();
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl"})
    void whatIsExportedImportsAsItWas(String format) throws IOException {
        for (String table : List.of("from_" + format, "to_" + format)) {
            twinlog("table create " + table
                            + " --storage disk --key id:string --column t:string,b:bytes,x:double,on:bool")
                    .ok();
        }
        String rows = """
                {"id":"","t":"","b":"","x":"NaN","on":false}
                {"id":"\\u0000","t":null,"b":null,"x":null,"on":null}
                {"id":"a,\\"b\\"","t":" é\\r\\nñ ","b":"AP8=","x":-1.0E-300,"on":true}
                """
                + IntStream.range(10_000, 21_000)
                        .mapToObj("{\"id\":\"k%d\",\"t\":null,\"b\":null,\"x\":0.1,\"on\":null}\n"::formatted)
                        .collect(Collectors.joining());
        twinlog(
                        "import from_" + format,
                        Files.writeString(folder.resolve("rows"), rows).toString())
                .ok();
        String file = folder.resolve("exported." + format).toString();
        twinlog("export from_" + format, file).ok();

        assertThat(twinlog("import to_" + format, file).ok()).isEqualTo("11003 rows imported\n");
        assertThat(twinlog("export to_" + format).ok()).isEqualTo(rows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a.csv   | id,n~"x~y",1~~z,1.5      | line 5: n: expected an int64, found the string "1.5" | 1
            b.csv   | id,n~x,1~y               | line 3: the row has 1 cell and                       | 1
            c.csv   | id:n~x:1                 | line 1: the header names "id:n"                      | 0
            d.csv   | id,n~x,1~é,2             | line 3: id: the text is not UTF-8                    | 1
            e.csv   | id,n~x,1~,2              | line 3: id: a column of the key needs a value        | 1
            f.csv   | id,n~x,1~"y,2            | line 3: bad quoting                                  | 1
            g.csv   | id,n~x,1~y,2~x,3~z,4     | line 4:                                              | 2
            j.csv   | ID,N,~x,1,~  ~y,2,3      | line 4: cell 3 has a value, but no name              | 1
            k.csv   | id,n~x,1.0~y,1.000       | line 3: n: expected an int64                         | 1
            h.jsonl | {"id": "x"}~~{"id": 7}   | line 3: id: expected a string                        | 1
            i.jsonl | {"id": "x"}~{"id" "y"}   | line 2: bad JSON at column 7                         | 1
            l.json  | [~{"id": "x"},~{"id": 7} | line 3: id: expected a string                        | 1
            m.json  | [{"id": "x"},~{"id": "y" | line 2: bad JSON                                     | 1
            n.json  | [{"id": "x"},~["y"]]     | line 2: expected an object                           | 1
            o.json  | [{"id": "x"},~{"id":"é"}]| line 2: the row: the text is not UTF-8               | 1
            """)
    void anImportStopsAtTheBadRow(String name, String lines, String message, int imported) throws IOException {
        twinlog("table create " + name + " --storage memory --key id:string --column n:int64")
                .ok();
        Path file = Files.writeString(folder.resolve(name), lines.replace('~', '\n'), ISO_8859_1);

        Ran ran = twinlog("import --insert " + name, file.toString());

        assertThat(ran.exitCode()).isNotZero();
        assertThat(ran.err()).contains(message, "rows imported before it: " + imported);
        assertThat(twinlog("scan --json " + name).ok()).hasLineCount(imported);
    }

    @Test
    void aBackupThatNoNodeCanServeMayBeTriedAgain() {
        try (Twinlog other = cluster.client().connect()) {
            other.onNode(cluster.seatAddresses().getFirst()).admin(BackupSource.BEGIN, "0");
            assertThat(twinlog("backup --to " + folder.resolve("refused.backup"))
                            .failed(ExitCodes.REFUSED))
                    .contains("no node can serve");
        }
    }

    /** A node with TLS closes a connection that has none, without a word. */
    @Test
    void aNodeThatHangsUpMayWantTls() throws IOException {
        try (ServerSocket node = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> {
                while (!node.isClosed()) {
                    try (Socket caller = node.accept()) {
                        var _ = caller.getInputStream().read();
                    } catch (IOException ended) {
                        // The test is over, or the caller has gone.
                    }
                }
            });
            assertThat(run("status", "--timeout-ms", "1000", "--connect", "127.0.0.1:" + node.getLocalPort())
                            .failed(ExitCodes.REFUSED))
                    .contains("--tls-ca");
        }
    }

    @Test
    void rowsAreUpdatedAndThenFoundByAnyColumn() {
        twinlog("table create asked --storage disk --key id:string --column owner:string,n:int64")
                .ok();
        List.of("id=a1 owner=x=y n=1", "id=a2 n=2", "id=b1 owner=z n=3")
                .forEach(row -> twinlog("put asked " + row).ok());

        twinlog("update asked n=5 id=a1").ok();
        twinlog("update asked id=c1 n=5").failed(3);
        twinlog("update asked id=a1 n=6 --expect n=1").failed(3);
        assertThat(twinlog("update asked n=5").failed(2)).contains("needs column id");

        assertThat(json(twinlog("scan asked --json --where n>=5").ok()))
                .isEqualTo(json("{\"id\": \"a1\", \"owner\": \"x=y\", \"n\": 5}"));
        assertThat(twinlog("scan asked --starts-with id=a --descending").ok())
                .containsSubsequence("a2", "a1")
                .doesNotContain("b1");
        for (String test : List.of("owner^=x=", "{\"owner\":null}", "n<3", "n>2 --where n!=5")) {
            assertThat(twinlog("count asked --where " + test).ok()).as(test).isEqualTo("1\n");
        }
        for (String operator : List.of("==", "<>", "!==", "=>", "=<", "=~", "<=>", ">>")) {
            assertThat(twinlog("count asked --where owner" + operator + "x").failed(2))
                    .contains("not " + operator);
        }
        assertThat(twinlog("scan asked --where n").failed(2)).contains("expected a test");
        assertThat(twinlog("scan asked --where n=x").failed(2)).contains("int64");
        twinlog("table drop asked").ok();
    }
}
