package io.twinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Columns;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Terms;
import io.twinlog.ports.Access;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RightsTest {
    private static final Columns KEY = Columns.with("k", "a");

    private final Credentials credentials = new Credentials(List.of(Tokens.hash("root")));

    private static Credential credential(String name, String rights) {
        return new Credential(name, Tokens.hash(name + "'s token"), Rights.parse(rights));
    }

    private Access access(String rights) {
        credentials.replace(List.of(credential("ada", rights)));
        return credentials.admit("ada's token", () -> {});
    }

    private static Program program(Consumer<Steps> writer) {
        Steps steps = new Steps();
        writer.accept(steps);
        return steps.toProgram();
    }

    private static Command run(Consumer<Steps> writer) {
        return new Command.Run(new Command.ProgramRef(0, program(writer)), new byte[0]);
    }

    private static boolean allows(Access access, Command command) {
        try {
            if (command instanceof Command.Run run) {
                access.check(run.program().inline());
            } else {
                access.check(command);
            }
            return true;
        } catch (Failure failure) {
            assertThat(failure.code()).isEqualTo(ErrorCode.FORBIDDEN);
            return false;
        }
    }

    @Test
    void aWriterMayUseTheRecordsOfItsOwnKeyedRequestsAndNoOthers() {
        String table = KeyedRequests.ON_DISK.name();
        Command own = run(steps -> steps.get(table, Columns.with("key", "k").and("caller", Expression.Context.CALLER)));
        assertThat(allows(access("read:*"), own)).isFalse();

        Access access = access("write:users");
        assertThat(List.of(
                        own,
                        new Command.CreateTable(KeyedRequests.ON_DISK),
                        new Command.Watch(table, List.of(Value.of("k"), Value.of("ada")), null)))
                .allMatch(command -> allows(access, command));
        assertThat(List.of(
                        run(steps -> steps.get(table, Columns.with("key", "k").and("caller", "eve"))),
                        run(steps -> steps.count(Scan.of(table))),
                        new Command.Watch(table, List.of(Value.of("k")), null),
                        new Command.Watch(table, List.of(Value.of("k"), Value.of("eve")), null),
                        new Command.Watch(table, List.of(Value.of("k"), Value.of("ada")), null, true),
                        new Command.ChangeTable("users", TableChange.NONE.drop("key")),
                        new Command.DropTable(table)))
                .noneMatch(command -> allows(access, command));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            read:users            | users        | true  | false | false
            read:users            | users2       | false | false | false
            write:user*           | users2       | true  | true  | false
            write:user*           | use          | false | false | false
            read:*,admin:queues   | queues       | true  | true  | true
            read:*,admin:queues   | users        | true  | false | false
            write:*               | _credentials | false | false | false
            admin:*               | _credentials | true  | true  | true
            """)
    void eachCommandNeedsItsLevelOnItsTable(String rights, String table, boolean read, boolean write, boolean admin) {
        Access access = access(rights);
        assertThat(List.of(
                        run(steps -> steps.get(table, KEY)),
                        run(steps -> steps.scan(Scan.of(table))),
                        new Command.Watch(table, List.of(), null)))
                .allMatch(command -> allows(access, command) == read);
        assertThat(List.of(
                        run(steps -> steps.put(table, KEY)),
                        run(steps -> steps.getForUpdate(table, KEY)),
                        run(steps -> steps.deletePrefix(table, KEY)),
                        run(steps -> steps.when(
                                Terms.equal(Terms.value(1), Terms.value(1)),
                                () -> {},
                                () -> steps.delete(table, KEY)))))
                .allMatch(command -> allows(access, command) == write);
        assertThat(List.of(
                        new Command.CreateTable(TableBuilder.diskTable(table)
                                .key("k", ColumnType.STRING)
                                .build()),
                        new Command.DropTable(table),
                        new Command.DropIndex(table, "i")))
                .allMatch(command -> allows(access, command) == admin);
    }

    @Test
    void onlyTheRightToEverythingRunsTheCluster() {
        Access tableAdmin = access("write:*,admin:t*");
        assertThat(tableAdmin.isAdmin()).isFalse();
        assertThat(allows(tableAdmin, new Command.Admin("status", "{}"))).isTrue();
        assertThat(allows(tableAdmin, new Command.Admin("backup-begin", "0"))).isFalse();
        assertThat(allows(tableAdmin, new Command.GrantLease(1000))).isTrue();
        assertThat(allows(access("read:*"), new Command.GrantLease(1000))).isFalse();
        assertThat(allows(access("admin:*"), new Command.Admin("backup-begin", "0")))
                .isTrue();
    }

    @Test
    void theRightToBackUpGivesNoOther() {
        Command everyChange =
                new Command.ReadChanges(List.of(), List.of(), Version.ZERO, Version.ZERO, HistoryPosition.UNKNOWN);
        Command twoTables = new Command.ReadChanges(
                List.of("a", "b"), List.of(), Version.ZERO, Version.ZERO, HistoryPosition.UNKNOWN);
        assertThat(List.of(everyChange, new Command.Admin("backup-begin", "0")))
                .allMatch(command -> allows(access("backup:*"), command) && !allows(access("write:*"), command));
        assertThat(List.of(
                        twoTables,
                        new Command.DropTable("a"),
                        new Command.Admin("locks", "{}"),
                        new Command.GrantLease(1000)))
                .noneMatch(command -> allows(access("read:a,backup:*"), command));
        assertThat(allows(access("read:a,read:b"), twoTables)).isTrue();
    }

    @Test
    void aChangeEndsTheOpenConnectionsOfThatCredentialAlone() {
        List<String> ended = new ArrayList<>();
        credentials.replace(List.of(credential("ada", "write:t"), credential("bo", "write:t")));
        credentials.admit("ada's token", () -> ended.add("ada"));
        credentials.admit("ada's token", () -> ended.add("closed")).close();
        credentials.admit("bo's token", () -> ended.add("bo"));
        credentials.replace(List.of(credential("ada", "read:t"), credential("bo", "write:t")));
        assertThat(ended).containsExactly("ada");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "read", "own:t", "read:", "read:a*b", "read:_credentials", "read:t,"})
    void aGrantThatMakesNoSenseIsNamed(String text) {
        assertThatThrownBy(() -> Rights.parse(text)).hasMessageContaining("is not read, write or admin");
    }

    @Test
    void capsGrantNothingAndSurviveTheirText() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            int number = 1 + random.nextInt(999_999_999);
            List<String> parts =
                    new ArrayList<>(List.of("rate:" + number, " table-mib:" + number, "read:a", "write:b*"));
            Collections.shuffle(parts, random);
            Rights rights = Rights.parse(String.join(",", parts));
            assertThat(Rights.parse(rights.toString())).isEqualTo(rights).isNotEqualTo(Rights.parse("read:a,write:b*"));
            assertThat(rights.newCaps().tableBytes()).isEqualTo((long) number << 20);
            assertThat(rights.allows(Rights.Level.READ, Integer.toString(number)))
                    .isFalse();
            assertThat(rights.allows(Rights.Level.WRITE, "bb")).isTrue();
        }
    }

    @Test
    void aBadCapIsNamed() {
        for (String bad : List.of("rate:0", "rate:-1", "rate:1k", "rate:", "table-mib:9999999999", "rate:1,rate:2")) {
            assertThatThrownBy(() -> Rights.parse("read:a," + bad)).hasMessageContaining("a cap is given once");
        }
        assertThatThrownBy(() -> Rights.parse("rate:5")).hasMessageContaining("give those too");
    }

    @Test
    void aCallerMakesOneRecordAtATimeAndItExpires() {
        String table = KeyedRequests.ON_DISK.name();
        Columns key = Columns.with("key", "k").and("caller", Expression.Context.CALLER);
        Columns expiring = key.and(Table.TTL, 1000);
        Command keepsResults = run(steps -> steps.put(table, expiring.and("results", Expression.Context.RESULTS)));

        for (Access access : List.of(access("write:users"), access("manage:mqtt/acme"))) {
            assertThat(allows(access, run(steps -> steps.put(table, expiring)))).isTrue();
            assertThat(List.of(
                            run(steps -> steps.put(table, key)),
                            run(steps -> steps.insert(table, key)),
                            run(steps -> steps.upsert(table, key)),
                            run(steps -> {
                                steps.put(table, expiring);
                                steps.put(table, expiring);
                            })))
                    .noneMatch(command -> allows(access, command));
        }
        assertThat(allows(access("write:users"), keepsResults)).isTrue();
        assertThat(allows(access("manage:mqtt/acme"), keepsResults)).isFalse();
    }
}
