package io.twinlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.Version;
import io.twinlog.registry.Claimant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HoldersTest {
    private static final long RESTORED = 2;
    private static final SessionStamp OF_ADA = SessionStamp.of(new Moment(1, new Version(1, 50)), "ada");
    private static final Holders LISTED = Holders.NONE.with("home");

    @Test
    void aCleanStartEndsOnlyItsUsersSessionsUnlessThatIsEntitled() {
        Holders afterBob = cleanStart(LISTED, "bob", false);

        assertThat(endsAdas(afterBob)).isFalse();
        assertThat(endsAdas(cleanStart(afterBob, "ada", false))).isTrue();
        assertThat(endsAdas(cleanStart(afterBob, "bob", true))).isTrue();
    }

    @Test
    void noNumberOfLaterUsersRevivesAnEndedSession() {
        Holders holders = cleanStart(LISTED, "ada", false);
        for (int user = 0; user < 200; user++) {
            holders = cleanStart(holders, "user-" + user, false);
            assertThat(endsAdas(holders)).isTrue();
        }
        assertThat(holders.cleanStarts().each()).hasSize(65);
        assertThat(CleanStarts.parse(holders.cleanStarts().text())).isEqualTo(holders.cleanStarts());
    }

    @Test
    void norOneThatABrokerOfRelease06HasMarked() {
        Holders marked =
                new Holders(Set.of("third"), Set.of("home"), Set.of(), null, false, null, null, CleanStarts.NONE, null);

        assertThat(endsAdas(cleanStart(marked, "bob", false))).isTrue();
    }

    @Test
    void anAuditNotesTheOwnerOfASessionThatStillCounts() {
        Holders ofBob = LISTED.afterKeeping("other", new Claimant("bob", false), now(), true);
        for (Holders holders : List.of(LISTED, ofBob, cleanStart(LISTED, "bob", false))) {
            assertThat(findingIn(holders).finding()).isEqualTo(OF_ADA.owner());
        }
        assertThat(findingIn(cleanStart(LISTED, "ada", false)).finding()).isNull();
    }

    @Test
    void aVisitElsewhereOutlastsItsSessionAndIsWrittenOnce() {
        List<String> home = List.of("home");
        Holders away = LISTED.with("other").afterConnecting(List.of("other"));

        assertThat(LISTED.afterConnecting(home)).isEqualTo(LISTED);
        assertThat(away.afterConnecting(List.of("twin", "other"))).isEqualTo(away);
        assertThat(away.without("other").wasLastOutside(home)).isTrue();
        assertThat(away.afterConnecting(home).wasLastOutside(home)).isFalse();
    }

    private static Holders findingIn(Holders holders) {
        return holders.afterFinding("home", OF_ADA.toString(), RESTORED);
    }

    private static Holders cleanStart(Holders holders, String user, boolean isEntitled) {
        return holders.afterCleanStart(List.of("other"), now(), false, new Claimant(user, isEntitled));
    }

    private static Moment now() {
        return new Moment(RESTORED, new Version(1, 10));
    }

    private static boolean endsAdas(Holders holders) {
        return holders.ends(OF_ADA, List.of("home"), RESTORED);
    }
}
