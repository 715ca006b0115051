package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.not;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Lane;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Registry;
import io.twinlog.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What versions mean once a reset has erased the positions of the last disk commits. */
class CursorTest extends EngineScenario {
    private static final String OTHER = "other";

    private static final class Heard implements Consumer<WatchEvent> {
        /** The id of each changed row, and the kind of each other event. */
        final List<String> words = new ArrayList<>();

        Version through = Version.ZERO;
        Version lastChange = Version.ZERO;

        @Override
        public void accept(WatchEvent event) {
            if (event instanceof WatchEvent.Changes batch) {
                through = batch.through();
                for (WatchEvent.Change change : batch.changes()) {
                    words.add(change.row().getString("id"));
                    lastChange = change.version();
                }
            } else {
                words.add(event.getClass().getSimpleName());
            }
        }
    }

    @BeforeEach
    void createOther() {
        create(counters(diskTable(OTHER)));
    }

    /** Commits the rows on disk, and hangs the disks so that none is settled. Nothing is published until the lane is opened. */
    private List<CompletableFuture<Result>> commitUnsettled(SimulatedNode manager, String... ids) {
        cluster.runFor(SECOND);
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, true);
        List<CompletableFuture<Result>> calls = many(ids.length, i -> increment(db, ids[i], DISK, MEMORY));
        cluster.await(
                "they commit on disk", () -> manager.node().disk().outbox().size() == ids.length);
        hangFlushes(FOR_EVER);
        return calls;
    }

    private List<Version> publishUnsettled(String... ids) {
        SimulatedNode manager = manager();
        List<CompletableFuture<Result>> calls = commitUnsettled(manager, ids);
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, false);
        return calls.stream().map(call -> await(call).version()).toList();
    }

    private void cutAllPower() {
        cluster.nodes().forEach(SimulatedNode::cutPower);
        hangFlushes(0);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
    }

    private Heard watch(@Nullable Version after, String... tables) {
        Heard heard = new Heard();
        await(
                tables.length == 1
                        ? db.watchAsync(tables[0], List.of(), after, heard)
                        : db.watchAsync(List.of(tables), after, heard));
        return heard;
    }

    /** A cursor is stored as text, and then resumes a watch of one table and one of two. */
    private void assertFollows(Version cursor, String... words) {
        Version stored = Version.parseCursor(cursor.toCursor());
        List<Heard> watches = List.of(watch(stored, DISK), watch(stored, DISK, OTHER));
        cluster.runFor(3 * SECOND);
        watches.forEach(heard -> assertThat(heard.words).containsExactly(words));
    }

    @Test
    void aWatchFromAnyAnswerGetsExactlyTheLaterCommits() {
        await(increment(db, "before", DISK));
        Twinlog follower = on(follower());
        List<Version> writes = publishUnsettled("a", "b");
        List<Version> later = List.of(
                await(increment(db, "c", MEMORY)).version(),
                await(on(manager()).reads().versionAsync()),
                await(follower.reads().versionAsync()));
        cutAllPower();

        assertFollows(writes.getFirst(), "b", "Reset");
        assertFollows(writes.getLast(), "Reset");
        later.forEach(version -> assertFollows(version, "Reset"));
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.RELEASE_0_7, FeatureLevel.RELEASE_0_8})
    void soDoesOneFromWhereAnotherWatchStood(int level) {
        restartWith(3, level);
        createOther();
        Heard early = watch(null, DISK);
        Version told = publishUnsettled("a").getFirst();
        Heard fromNow = watch(null, DISK);
        Heard fromAPlainVersion = watch(Version.parse(told.toString()), DISK);
        Version last = await(increment(db, "c", MEMORY)).version();
        List<Heard> watches = List.of(early, fromNow, fromAPlainVersion);
        cluster.await("they have moved on", () -> watches.stream().allMatch(heard -> heard.through.equals(last)));
        List<Version> cursors = List.of(early.lastChange, early.through, fromNow.through, fromAPlainVersion.through);
        cutAllPower();

        cursors.forEach(cursor -> assertFollows(cursor, "Reset"));
    }

    @ParameterizedTest
    @ValueSource(strings = {OTHER, MEMORY})
    void soDoesOneFromTheCursorOfAWatchOfOtherRows(String table) {
        Version begin = await(db.reads().versionAsync());
        Heard live = watch(null, table);
        publishUnsettled("a");
        Version last = await(increment(db, "c", MEMORY)).version();
        List<Heard> watches = List.of(live, watch(begin, table));
        cluster.await("they have moved on", () -> watches.stream().allMatch(heard -> heard.through.equals(last)));
        List<Version> cursors = watches.stream().map(heard -> heard.through).toList();
        cutAllPower();

        cursors.forEach(cursor -> assertFollows(cursor, "Reset"));
    }

    @Test
    void aWatchOfSeveralTablesRepeatsNoCommitFromBeforeAPlainVersion() {
        Version told = publishUnsettled("a").getFirst();
        cutAllPower();
        Heard heard = watch(Version.parse(told.toString()), DISK, OTHER);
        cluster.runFor(3 * SECOND);

        assertThat(heard.words).containsExactly("Gap", "Reset");
    }

    private List<String> heardFromAPlainVersionBetweenTwoMovedCommits() {
        Version told = publishUnsettled("a", "b").getFirst();
        cutAllPower();
        Heard heard = watch(Version.parse(told.toString()), DISK);
        cluster.runFor(3 * SECOND);
        return heard.words;
    }

    @Test
    void aPlainVersionCannotSayWhichCommitsItFollows() {
        assertThat(heardFromAPlainVersionBetweenTwoMovedCommits()).containsExactly("Gap", "Reset");
    }

    @Test
    @KnownBug(journal = "a-plain-version-gets-a-gap-at-a-reset", failsWith = "Gap")
    void aWatchFromAPlainVersionGetsExactlyTheLaterCommits() {
        assertThat(heardFromAPlainVersionBetweenTwoMovedCommits()).containsExactly("b", "Reset");
    }

    @Test
    void aMovedCommitHasNoTokenThatCouldOutrankALaterWrite() {
        Twinlog rival = cluster.connect();
        await(increment(rival, "a", MEMORY));
        SimulatedNode manager = manager();
        List<CompletableFuture<Result>> unanswered = commitUnsettled(manager, "a", "b");
        stallReplies(FOR_EVER);
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, false);
        Version after = await(increment(rival, "a", MEMORY)).version();
        cutAllPower();

        Version first = await(unanswered.getFirst()).version();
        Version second = await(unanswered.getLast()).version();
        assertThat(first).matches(Version::isBound).isGreaterThan(after);
        assertThat(List.of(first, second)).noneMatch(Version::hasFencingToken);
    }

    @Test
    @KnownBug(journal = "a-moved-commit-outranks-later-writes", failsWith = "the earlier write's version")
    void aProgramThatFencesByVersionsSeesThemInOrder() {
        Twinlog rival = cluster.connect();
        await(increment(rival, "a", MEMORY));
        SimulatedNode manager = manager();
        CompletableFuture<Result> unanswered = commitUnsettled(manager, "a").getFirst();
        stallReplies(FOR_EVER);
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, false);
        Version later = await(increment(rival, "a", MEMORY)).version();
        cutAllPower();

        assertThat(await(unanswered).version())
                .as("the earlier write's version")
                .isLessThan(later);
    }

    @Test
    void aMovedCommitHasNoTokenThatAnEarlierReaderOfItsRowCouldOutrank() {
        Twinlog oldOwner = cluster.connect();
        await(increment(oldOwner, "owner", DISK));
        SimulatedNode manager = manager();
        cluster.runFor(SECOND);
        manager.life().peers().setBlocked(Lane.DISK_LOG, true);
        CompletableFuture<Result> takeover = increment(db, "owner", DISK);
        cluster.runFor(20 * MILLISECOND);
        for (int i = 0; i < 3; i++) {
            await(oldOwner.runAsync(steps(steps -> {
                steps.get(DISK, id("owner")).expect(with("count", 1));
                steps.put(MEMORY, row("work", 1));
            })));
        }
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, true);
        manager.life().peers().setBlocked(Lane.DISK_LOG, false);
        cluster.await(
                "it commits on disk", () -> !manager.node().disk().outbox().isEmpty());
        cutAllPower();

        assertThat(await(takeover).version()).matches(Version::isBound).matches(moved -> !moved.hasFencingToken());
    }

    /** Only the first admission of a client ID writes to disk. */
    private Registry openRegistry(Twinlog client, String broker) {
        return await(Registry.of(client, broker)
                .check((steps, claim) -> {
                    Columns device = with("id", claim.clientId());
                    steps.when(not(steps.get(DISK, device).found()), () -> steps.put(DISK, device));
                })
                .openAsync());
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.RELEASE_0_7, FeatureLevel.HIGHEST})
    void anAdmissionThatWasMovedDoesNotTakeItsIdBackFromALaterOne(int level) {
        restartWith(3, level);
        Registry east = openRegistry(db, "east");
        Registry west = openRegistry(cluster.connect(), "west");
        SimulatedNode manager = manager();
        cluster.runFor(SECOND);
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, true);
        CompletableFuture<Admission> unanswered = east.admitAsync("device", Arguments.none(), _ -> {});
        cluster.await(
                "it commits on disk", () -> !manager.node().disk().outbox().isEmpty());
        hangFlushes(FOR_EVER);
        stallReplies(FOR_EVER);
        manager.life().peers().setBlocked(Lane.MEMORY_LOG, false);
        Admission later = await(west.admitAsync("device", Arguments.none(), _ -> {}));
        cutAllPower();
        assertFails(unanswered, ErrorCode.UNKNOWN_OUTCOME, "a reset has erased");
        cluster.runFor(10 * SECOND);

        assertThat(later.displaced()).isPresent();
        assertThat(later.registration().isLive()).as("the later one is live").isTrue();
    }
}
