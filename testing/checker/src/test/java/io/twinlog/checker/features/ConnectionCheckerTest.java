package io.twinlog.checker.features;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.checker.features.Connection.Login;
import io.twinlog.checker.features.ConnectionChecker.Kick;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConnectionCheckerTest {
    private static final String ID = "ada-1";
    private static final Login ADA = new Login("ada", "secret");
    private static final Login BOB = new Login("bob", "secret");
    private static final Login WRONG = new Login("ada", "wrong");
    private static final Connection FIRST = admitted("first", ADA, 10);

    private final Map<Login, Validity> logins =
            new HashMap<>(Map.of(ADA, Validity.from(new Span(0, 1)), BOB, Validity.from(new Span(0, 1))));
    private final List<Kick> kicks = new ArrayList<>();

    private static Connection admitted(String id, Login login, long time) {
        return Connection.asked("east", ID, login, time).admitted(id, time + 2);
    }

    private static Connection refused(String why, Login login, long time) {
        return Connection.asked("west", ID, login, time).ended(why, time + 2);
    }

    private void withdrawAda(long time) {
        logins.computeIfPresent(ADA, (_, validity) -> validity.until(new Span(time, time + 2)));
    }

    private String check(Connection... connections) {
        return String.join("\n", new ConnectionChecker(List.of(connections), kicks, logins).check());
    }

    private String checkSettled(Map<String, String> listed, Connection... connections) {
        return String.join(
                "\n",
                new ConnectionChecker(List.of(connections), kicks, logins).checkSettled(new Span(100, 110), listed));
    }

    @Test
    void findsAWrongPasswordAnotherUsersIdAndADeletedUser() {
        withdrawAda(20);
        assertThat(check(admitted("a", ADA, 21))).isEmpty();
        assertThat(check(admitted("a", ADA, 23))).contains("a wrong user");
        assertThat(check(admitted("a", WRONG, 10))).contains("a wrong user");
        assertThat(check(admitted("a", BOB, 10))).contains("a wrong user");
    }

    @Test
    void aSecondWithdrawalDoesNotMoveTheFirst() {
        withdrawAda(20);
        withdrawAda(40);
        assertThat(check(admitted("a", ADA, 30))).contains("a wrong user");
    }

    @Test
    void findsARightUserThatIsRefused() {
        assertThat(check(refused("bad_user", WRONG, 10), refused("bad_id", BOB, 10), refused("unavailable", ADA, 10)))
                .isEmpty();
        assertThat(check(refused("bad_user", ADA, 10))).contains("without cause");
        assertThat(check(refused("bad_id", ADA, 10))).contains("without cause");
    }

    @Test
    void onlyALaterOrOverlappingRivalWithTheRightDisplaces() {
        Connection loser = FIRST.ended("displaced", 30);
        assertThat(check(loser, admitted("later", ADA, 20))).isEmpty();
        assertThat(check(loser, admitted("overlapping", ADA, 9))).isEmpty();
        assertThat(check(loser, refused("unavailable", ADA, 20))).isEmpty();
        assertThat(check(loser)).contains("without cause");
        assertThat(check(loser, admitted("earlier", ADA, 5))).contains("without cause");
        assertThat(check(loser, admitted("too late", ADA, 31))).contains("without cause");
        assertThat(check(loser, refused("bad_user", WRONG, 20))).contains("without cause");
    }

    @Test
    void findsADropThatNoKickOrChangeOfTheUserExplains() {
        kicks.add(new Kick(ID, new Span(5, 9), true));
        withdrawAda(31);
        for (String why : List.of("kicked", "user", "closed", "bad_ticket", "unavailable")) {
            assertThat(check(FIRST.ended(why, 30))).contains("without cause");
        }
        kicks.add(new Kick(ID, new Span(5, 11), false));
        assertThat(check(FIRST.ended("kicked", 30))).isEmpty();
        assertThat(check(FIRST.ended("user", 32))).isEmpty();
    }

    @Test
    void findsAnIdThatStaysLiveTwice() {
        Connection second = admitted("second", ADA, 20);
        assertThat(checkSettled(Map.of(ID, "second"), FIRST.ended("displaced", 105), second))
                .isEmpty();
        assertThat(checkSettled(Map.of(ID, "second"), FIRST, second)).contains("live twice");
    }

    @Test
    void findsAConnectionThatOutlivesItsKickOrItsPassword() {
        kicks.addAll(List.of(new Kick(ID, new Span(11, 15), true), new Kick(ID, new Span(20, 22), false)));
        assertThat(checkSettled(Map.of(ID, "first"), FIRST)).isEmpty();
        kicks.add(new Kick(ID, new Span(20, 22), true));
        assertThat(checkSettled(Map.of(ID, "first"), FIRST)).contains("outlives its kick");
        withdrawAda(30);
        assertThat(checkSettled(Map.of(ID, "first"), FIRST)).contains("outlives its password");
    }

    @Test
    void findsAMissingAWrongAndALeakedRow() {
        assertThat(checkSettled(Map.of(), FIRST)).contains("not listed");
        assertThat(checkSettled(Map.of(ID, "other"), FIRST)).contains("not listed");
        assertThat(checkSettled(Map.of(ID, "first"), FIRST.ended(Connection.LEFT, 30)))
                .contains("stays taken");
    }
}
