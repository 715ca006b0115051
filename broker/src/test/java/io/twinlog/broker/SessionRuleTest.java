package io.twinlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.SessionRule.Asking;
import io.twinlog.broker.SessionRule.Decision;
import io.twinlog.broker.SessionRule.Refusal;
import io.twinlog.broker.SessionRule.Stampless;
import io.twinlog.broker.SessionRule.Stored;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Claimant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionRuleTest {
    private static final long CLUSTER = 2;
    private static final History PRESENT = new History(CLUSTER, 0);
    private static final long BEFORE_RESTORE = 1;
    private static final List<String> HOME = List.of("home");
    private static final List<String> OTHER = List.of("other");

    /** The first of each is the broker that is asked. */
    private static final List<List<String>> STORES =
            List.of(List.of("a1", "a2"), List.of("a2", "a1"), List.of("b"), List.of("c"));

    /** What really happened to one client ID, beside what the rule knows. Stores go by the first letters of their brokers. */
    private record World(Holders row, Map<Character, String> stamps, String live, String owner, String history) {}

    @Test
    void inEveryShortHistoryOnlyTheLiveSessionIsResumedAndOnlyByItsUser() {
        assertThat(explore(new World(Holders.NONE, Map.of(), null, null, ""), 5))
                .isGreaterThan(100_000);
    }

    /** Tries each request at each broker, and the expiry of each session. Returns the number of decisions. */
    private static int explore(World world, int stepsLeft) {
        if (stepsLeft == 0) {
            return 0;
        }
        int decisions = 0;
        List<World> successors = new ArrayList<>();
        for (List<String> store : STORES) {
            for (int flags = 0; flags < 4; flags++) {
                Moment at = at(CLUSTER, 10 - stepsLeft);
                successors.add(connect(world, store, asking("ada", (flags & 1) != 0, (flags & 2) != 0, at)));
                checkStranger(world, store, asking("bob", (flags & 1) != 0, (flags & 2) != 0, at));
                decisions += 2;
            }
        }
        world.stamps.keySet().forEach(store -> successors.add(expire(world, store)));
        return decisions
                + successors.stream()
                        .mapToInt(next -> explore(next, stepsLeft - 1))
                        .sum();
    }

    private static World connect(World world, List<String> store, Asking asking) {
        char place = store.get(0).charAt(0);
        String stamp = world.stamps.get(place);
        SessionRule rule = new SessionRule(world.row, store, PRESENT);
        Decision decision = rule.decide(Stored.of(stamp, false), asking);
        String history = world.history + " " + store.get(0) + (asking.cleanStart() ? "/clean" : "")
                + (asking.keepsSession() ? "/keep" : "");
        boolean isLive = stamp != null && stamp.equals(world.live);

        require(decision.refusal() == null, "the owner is refused", history);
        require(stamp == null || (decision.fate() == Fate.CURRENT) == isLive, "the fate is wrong", history);
        require(!isLive || rule.fateAtRest(Stored.of(stamp, false)) == Fate.CURRENT, "a live one is retired", history);

        Map<Character, String> stamps = new HashMap<>(world.stamps);
        stamps.remove(place);
        if (asking.keepsSession()) {
            stamps.put(place, Objects.toString(decision.newStamp(), stamp));
        }
        Holders row = decision.next().isEmpty() ? Holders.NONE : decision.next();
        return new World(row, stamps, stamps.get(place), asking.keepsSession() ? "ada" : null, history);
    }

    /** The admission has refused it already if the row names another user. */
    private static void checkStranger(World world, List<String> store, Asking asking) {
        String stamp = world.stamps.get(store.get(0).charAt(0));
        Decision decision = new SessionRule(world.row, store, PRESENT).decide(Stored.of(stamp, false), asking);
        require(world.live == null || world.owner.equals(world.row.user()), "the row has no owner", world.history);
        require(
                stamp == null || decision.refusal() != null || decision.fate() == Fate.ENDED,
                "a stranger gets a session",
                world.history);
    }

    private static World expire(World world, char place) {
        Map<Character, String> stamps = new HashMap<>(world.stamps);
        boolean wasLive = stamps.remove(place).equals(world.live);
        Holders row = world.row;
        for (List<String> store : STORES) {
            row = store.get(0).charAt(0) == place ? row.without(store.get(0)) : row;
        }
        return new World(
                row.isEmpty() ? Holders.NONE : row,
                stamps,
                wasLive ? null : world.live,
                world.owner,
                world.history + " expire:" + place);
    }

    private static void require(boolean holds, String otherwise, String history) {
        if (!holds) {
            throw new AssertionError(otherwise + " after" + history);
        }
    }

    @ParameterizedTest
    @CsvSource({
        // session, where, user, entitled, heir, refusal
        "unstamped, here,      ada, false, false, OWNER_UNKNOWN",
        "unstamped, here,      ada, true,  false,",
        "unstamped, here,      ada, false, true,",
        "ownerless, here,      ada, false, false, OWNER_UNKNOWN",
        "ownerless, here,      ada, true,  false,",
        "ownerless, here,      ada, false, true,",
        "ada,       here,      ada, false, false,",
        "ada,       here,      bob, false, false, OF_ANOTHER_USER",
        "ada,       here,      bob, false, true,  OF_ANOTHER_USER",
        "ada,       here,      bob, true,  false,",
        "unstamped, elsewhere, ada, false, false, OWNER_UNKNOWN",
        "unstamped, elsewhere, ada, false, true,",
        "ada,       unlisted,  ada, false, false, NOT_LISTED_YET",
        "ada,       unlisted,  ada, true,  false,",
        "ada,       unlisted,  ada, false, true,"
    })
    void aSessionThatTheRowKnowsNoOwnerOfGoesByItsStampOrToNobody(
            String session, String where, String user, boolean isEntitled, boolean isHeir, Refusal refusal) {
        String stamp = switch (session) {
            case "unstamped" -> "";
            case "ownerless" -> rule(Holders.NONE).stampAtJoin(at(CLUSTER, 1)).toString();
            default -> SessionStamp.of(at(BEFORE_RESTORE, 1), session).toString();
        };
        Holders row = where.equals("elsewhere") ? Holders.NONE.withAll(OTHER) : Holders.NONE;
        List<String> awaited = where.equals("unlisted") ? OTHER : List.of();
        for (int flags = 0; flags < 4; flags++) {
            Asking asking = new Asking(
                    new Claimant(user, isEntitled),
                    isHeir,
                    (flags & 1) != 0,
                    (flags & 2) != 0,
                    at(CLUSTER, 2),
                    awaited,
                    awaited);

            Decision decision = rule(row).decide(Stored.of(where.equals("here") ? stamp : null, false), asking);

            assertThat(decision.refusal()).isEqualTo(refusal);
            assertThat(refusal == null || decision.next().equals(row)).isTrue();
        }
    }

    @Test
    void aSessionThatWasEndedBeforeItGotItsStampStaysEndedAndALaterOneDoesNot() {
        Holders marked = elsewhere(Holders.NONE.withAll(HOME), "ada", true, false, at(CLUSTER, 1));
        SessionStamp stamp = rule(marked).stampAtJoin(at(CLUSTER, 2));
        Holders listed = marked.afterFinding("home", stamp, PRESENT);

        assertThat(rule(listed).fateOf(Stored.of(stamp.toString(), false))).isEqualTo(Fate.ENDED);
        assertThat(rule(listed).fateOf(Stampless.UNSTAMPED)).isEqualTo(Fate.CURRENT);
        assertThat(rule(listed).stampAtJoin(at(CLUSTER, 3)).isOwnerless()).isTrue();
    }

    @Test
    void aCleanStartEndsOnlyItsUsersSessionsUnlessThatIsEntitled() {
        Stored ofAda = Stored.of(SessionStamp.of(at(BEFORE_RESTORE, 50), "ada").toString(), false);
        Holders afterBob = elsewhere(Holders.NONE.withAll(HOME), "bob", true, false, at(CLUSTER, 10));
        Holders entitled = afterBob.afterCleanStart(OTHER, at(CLUSTER, 11), false, new Claimant("bob", true), false);

        assertThat(rule(afterBob).fateOf(ofAda)).isEqualTo(Fate.CURRENT);
        assertThat(rule(entitled).fateOf(ofAda)).isEqualTo(Fate.ENDED);
    }

    @Test
    void noNumberOfLaterUsersRevivesAnEndedSession() {
        Stored ofAda = Stored.of(SessionStamp.of(at(BEFORE_RESTORE, 50), "ada").toString(), false);
        Holders markedBy06 =
                new Holders(Set.of("third"), Set.of("home"), Set.of(), null, false, null, null, CleanStarts.NONE, null);
        for (Holders row :
                List.of(elsewhere(Holders.NONE.withAll(HOME), "ada", true, false, at(CLUSTER, 1)), markedBy06)) {
            for (int user = 0; user < 200; user++) {
                row = elsewhere(row, "user-" + user, true, false, at(CLUSTER, 2));
                assertThat(rule(row).fateOf(ofAda)).isEqualTo(Fate.ENDED);
            }
            assertThat(row.cleanStarts().each()).hasSizeLessThanOrEqualTo(65);
            assertThat(CleanStarts.parse(row.cleanStarts().text())).isEqualTo(row.cleanStarts());
        }
    }

    @Test
    void anAuditNotesTheOwnerOfASessionThatStillCounts() {
        SessionStamp ofAda = SessionStamp.of(at(BEFORE_RESTORE, 50), "ada");
        Holders listed = Holders.NONE.withAll(HOME);
        Moment now = at(CLUSTER, 10);
        for (Holders row : List.of(
                listed, elsewhere(listed, "bob", false, true, now), elsewhere(listed, "bob", true, false, now))) {
            assertThat(row.afterFinding("home", ofAda, PRESENT).finding()).isEqualTo(ofAda.owner());
        }
        assertThat(elsewhere(listed, "ada", true, false, now)
                        .afterFinding("home", ofAda, PRESENT)
                        .finding())
                .isNull();
    }

    @Test
    void afterARestoreTheSessionThatBeganLastIsTheLiveOne() {
        SessionStamp older = SessionStamp.of(at(BEFORE_RESTORE, 1), "ada");
        SessionStamp newer = SessionStamp.of(at(BEFORE_RESTORE, 2), "ada");
        for (Holders row : List.of(
                Holders.NONE.afterFinding("home", older, PRESENT).afterFinding("other", newer, PRESENT),
                Holders.NONE.afterFinding("other", newer, PRESENT).afterFinding("home", older, PRESENT))) {
            assertThat(rule(row).fateOf(Stored.of(older.toString(), false))).isEqualTo(Fate.OUTDATED);
            assertThat(new SessionRule(row, OTHER, PRESENT).fateOf(Stored.of(newer.toString(), false)))
                    .isEqualTo(Fate.CURRENT);
        }
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void andItsUserHasTheIdWhicheverBrokerListsFirst(boolean hasBackupTheFormerUser) {
        SessionStamp former = SessionStamp.of(at(BEFORE_RESTORE, 1), "ada");
        SessionStamp present = SessionStamp.of(at(BEFORE_RESTORE, 2), "bob");
        Holders backup = hasBackupTheFormerUser
                ? Holders.NONE.afterKeeping("home", new Claimant("ada", false), former.began(), true)
                : Holders.NONE;
        for (Holders row : List.of(
                backup.afterFinding("home", former, PRESENT).afterFinding("other", present, PRESENT),
                backup.afterFinding("other", present, PRESENT).afterFinding("home", former, PRESENT))) {
            assertThat(List.of(row.names("ada"), row.names("bob"))).containsExactly(false, true);
        }
    }

    @Test
    void butNotOneThatWasOnlyStampedLast() {
        SessionStamp live = SessionStamp.of(at(BEFORE_RESTORE, 1), "ada");
        SessionStamp atJoin = new SessionStamp(at(BEFORE_RESTORE, 2), SessionStamp.NOBODY);
        for (Holders row : List.of(
                Holders.NONE.afterFinding("home", live, PRESENT).afterFinding("other", atJoin, PRESENT),
                Holders.NONE.afterFinding("other", atJoin, PRESENT).afterFinding("home", live, PRESENT))) {
            assertThat(rule(row).fateOf(Stored.of(live.toString(), false))).isEqualTo(Fate.CURRENT);
            assertThat(row.names("ada")).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"true,", "false, OF_ANOTHER_USER"})
    void theBareStampOfARefusedClientDoesNotKeepTheIdsNextUserOut(boolean isBare, Refusal refusal) {
        Stored leftOver = Stored.of(SessionStamp.of(at(CLUSTER, 1), "bob").toString(), isBare);
        Holders row = elsewhere(Holders.NONE, "ada", false, true, at(CLUSTER, 2));

        assertThat(rule(row)
                        .decide(leftOver, asking("ada", false, true, at(CLUSTER, 3)))
                        .refusal())
                .isEqualTo(refusal);
    }

    @Test
    void aBrokerThatJoinsWithAnOldSessionOutdatesNoLiveOne() {
        Holders live = elsewhere(Holders.NONE, "ada", false, true, at(CLUSTER, 1));
        SessionStamp found = rule(live).stampAtJoin(at(CLUSTER, 2));

        Holders both = live.afterFinding("home", found, PRESENT);

        assertThat(found.isOwnerless()).isTrue();
        assertThat(List.of(both.isHome(OTHER), both.isHome(HOME))).containsExactly(true, false);
    }

    @Test
    void aSessionThatACleanStartHasMarkedButNotEndedOutdatesNoLiveOne() {
        SessionStamp ofBob = SessionStamp.of(at(BEFORE_RESTORE, 1), "bob");
        Holders live = elsewhere(Holders.NONE.withAll(HOME), "ada", true, true, at(CLUSTER, 1));

        Holders both = live.afterFinding("home", ofBob, PRESENT);

        assertThat(both.isStaleOn("home")).isFalse();
        assertThat(both.isHome(OTHER)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2", "1"})
    void theStampOfAClientThatLostTheRaceForAnIdGivesItsUserNoClaim(long clusterOfTheRace) {
        SessionStamp neverRecorded = SessionStamp.of(at(clusterOfTheRace, 1), "bob");
        Holders row = elsewhere(Holders.NONE, "ada", false, true, at(clusterOfTheRace, 2));

        for (int pass = 0; pass < 2; pass++) {
            row = row.afterFinding("home", neverRecorded, PRESENT);
            assertThat(row.names("bob")).isFalse();
        }
    }

    @Test
    void aRestoreGivesAFormerOwnerNoClaimToAnIdThatHasMovedToAnEntitledUser() {
        SessionStamp ofAda = SessionStamp.of(at(BEFORE_RESTORE, 1), "ada");
        Holders row = Holders.NONE.afterKeeping("home", new Claimant("ada", false), ofAda.began(), true);
        for (Moment visit : List.of(at(BEFORE_RESTORE, 2), at(CLUSTER, 3))) {
            Asking entitled = new Asking(new Claimant("bob", true), false, false, true, visit, List.of(), List.of());
            row = new SessionRule(row, OTHER, PRESENT)
                    .decide(Stampless.NOTHING, entitled)
                    .next();
        }

        assertThat(row.afterFinding("home", ofAda, PRESENT).names("ada")).isFalse();
    }

    @Test
    void aConnectionAfterARestoreOutdatesASessionThatIsListedOnlyLater() {
        Holders backup = elsewhere(Holders.NONE, "ada", false, true, at(BEFORE_RESTORE, 1));
        SessionStamp lacking = SessionStamp.of(at(BEFORE_RESTORE, 2), "ada");

        Holders row = elsewhere(backup, "ada", false, true, at(CLUSTER, 3)).afterFinding("home", lacking, PRESENT);

        assertThat(rule(row).fateOf(Stored.of(lacking.toString(), false))).isEqualTo(Fate.OUTDATED);
    }

    @Test
    void aDeviceThatStaysInItsStoreWritesNothing() {
        Holders home = rule(Holders.NONE)
                .decide(Stampless.NOTHING, asking("ada", false, true, at(CLUSTER, 1)))
                .next();
        Holders moved = elsewhere(home, "ada", false, true, at(CLUSTER, 2));

        assertThat(rule(home)
                        .decide(Stampless.NOTHING, asking("ada", false, true, at(CLUSTER, 2)))
                        .next())
                .isEqualTo(home);
        assertThat(elsewhere(moved, "ada", false, true, at(CLUSTER, 3))).isEqualTo(moved);
    }

    /** After a connection to another broker, of a user that the operator has let in. */
    private static Holders elsewhere(Holders row, String user, boolean cleanStart, boolean keepsSession, Moment at) {
        Claimant claimant = new Claimant(user, false);
        return new SessionRule(row, OTHER, PRESENT)
                .decide(
                        Stampless.NOTHING,
                        new Asking(claimant, true, cleanStart, keepsSession, at, List.of(), List.of()))
                .next();
    }

    private static SessionRule rule(Holders row) {
        return new SessionRule(row, HOME, PRESENT);
    }

    private static Asking asking(String user, boolean cleanStart, boolean keepsSession, Moment at) {
        return new Asking(new Claimant(user, false), false, cleanStart, keepsSession, at, List.of(), List.of());
    }

    private static Moment at(long cluster, long position) {
        return new Moment(cluster, new Version(1, position));
    }
}
