package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bugs.KnownBug;
import io.twinlog.node.activity.AuditEntry;
import io.twinlog.node.activity.AuditQueue;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Drafts;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.standby.Site;
import io.twinlog.transactions.locks.Origin;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.ChangeNote;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuditTrailTest extends EngineScenario {
    private static final AuditWords ORDER = new AuditWords("change seats", "n4");

    private EngineSettings settings = EngineSettings.DEFAULT;

    @Override
    EngineSettings settings() {
        return settings;
    }

    private List<AuditEntry> read(SimulatedNode node, long sinceMillis, boolean actionsOnly, int limit) {
        List<AuditEntry> all = new ArrayList<>();
        AuditReads.Query query = new AuditReads.Query(Version.ZERO, sinceMillis, actionsOnly, "", "", limit);
        for (boolean more = true; more; ) {
            AuditReads reads = node.node().auditReads(query);
            CompletableFuture<AuditReads.Page> read = new CompletableFuture<>();
            node.life().task().deliver(() -> {
                var _ = reads.read(node.node().disk().changeLog().head().version())
                        .thenAccept(read::complete);
            });
            AuditReads.Page page = await(read);
            all.addAll(page.entries());
            query = query.continued(page);
            more = page.more();
        }
        return all;
    }

    /** Every seat must have the same. */
    private List<AuditEntry> trail() {
        cluster.runFor(3 * SECOND);
        List<AuditEntry> all = read(manager(), 0, false, 1000);
        cluster.nodes().forEach(node -> assertThat(read(node, 0, false, 3)).isEqualTo(all));
        assertThat(read(follower(), 0, true, 2))
                .isEqualTo(all.stream().filter(entry -> !entry.writesRows()).toList());
        return all;
    }

    private static String describe(AuditEntry entry) {
        return entry.action() + " "
                + (entry.writesRows() ? entry.tables().getFirst().keys() : entry.target());
    }

    private static AuditQueue queueOf(SimulatedNode node) {
        return node.node().activity().audit;
    }

    @Test
    void itKeepsItsOrderThroughAFailoverAndAReset() {
        await(increment(db, "a", DISK, MEMORY));
        await(increment(db, "only in memory", MEMORY));
        failOver();
        assertFails(db.tables().dropAsync("missing"), ErrorCode.NO_SUCH_TABLE);
        cluster.runFor(SECOND);
        await(db.tables().dropAsync(MEMORY));
        reset();
        await(increment(db, "b", DISK));

        assertThat(trail())
                .map(AuditTrailTest::describe)
                .containsExactly(
                        "create table in_memory",
                        "create table on_disk",
                        "commit [\"a\"]",
                        "drop table missing",
                        "drop table in_memory",
                        "commit [\"b\"]");
    }

    @Test
    void actionsOutlastTheChangeLogAndTheirTable() {
        settings = settings.with(new ChangeRetention(Duration.ofSeconds(1), 1 << 30));
        restartWith(3, FeatureLevel.HIGHEST);
        await(increment(db, "a", DISK));
        await(db.tables().dropAsync(DISK));
        cluster.runFor(5 * SECOND);

        assertThat(trail())
                .map(AuditTrailTest::describe)
                .containsExactly("create table in_memory", "create table on_disk", "drop table on_disk");
    }

    @Test
    void aFollowersNoteWaitsOutHungDisksAndAFailover() {
        SimulatedNode witness = follower();
        hangFlushes(FOR_EVER);
        queueOf(witness).addAction("ada", "10.0.0.7:1", ORDER, "");
        cluster.runFor(SECOND);
        hangFlushes(0);
        cluster.runFor(5 * SECOND);
        cluster.awaitReady(cluster.nodes());
        witness = follower();
        SimulatedNode old = manager();
        old.kill();
        queueOf(witness).addAction("bob", "10.0.0.8:1", ORDER, "");
        cluster.awaitLeader();
        old.start();
        cluster.awaitReady(cluster.nodes());

        assertThat(trail())
                .filteredOn(entry -> entry.action().equals(ORDER.action()))
                .map(AuditEntry::credential)
                .containsExactly("ada", "bob");
    }

    @Test
    void aFloodOfRefusalsIsCountedAndHidesNothingElse() {
        AuditQueue queue = queueOf(follower());
        for (int i = 0; i < 100_000; i++) {
            var _ = queue.addRefusal("", "10.0.0.9:" + i, new AuditWords("connect", ""), "unknown token");
        }
        var _ = queue.addRefusal("eve", "10.0.0.7:1", new AuditWords("drop table", DISK), "no right");
        queue.addAction("ada", "10.0.0.7:1", ORDER, "");
        cluster.runFor(62 * SECOND);

        List<AuditEntry> trail = trail();
        assertThat(trail).map(AuditEntry::credential).contains("ada", "eve");
        int doublings = 16;
        assertThat(trail).hasSize(2 + 2 + AuditQueue.RATION_OF_REFUSALS + doublings + 1);
        assertThat(trail.stream().mapToLong(AuditEntry::count).sum()).isEqualTo(2 + 2 + 100_000);
    }

    @Test
    void noNumberOfChangesKeepsACredentialsNextOneOut() {
        AuditQueue queue = queueOf(follower());
        Origin tenant = new Origin("acme", "10.0.0.7:1", 1);
        int changes = 12_000;
        for (int i = 1; i <= changes; i++) {
            queue.addChange(tenant, new AuditWords("add user", "acme-" + i), "", false);
            cluster.runFor(i % 500 == 0 ? SECOND : 0);
        }

        assertThat(trail().stream()
                        .filter(entry -> entry.action().equals("add user"))
                        .count())
                .isEqualTo(changes);
    }

    @Test
    void longNotesWaitInBoundedRoomAndGoInSmallCommits() {
        AuditQueue queue = queueOf(follower());
        AuditWords longest = new AuditWords("add permission", "t".repeat(AuditNote.MOST_TARGET_CHARS));
        for (int i = 0; i < 1000; i++) {
            queue.addAction("ada", "10.0.0.7:1", longest, "");
        }
        cluster.runFor(62 * SECOND);

        List<AuditEntry> ofAda = trail().stream()
                .filter(entry -> entry.credential().equals("ada"))
                .toList();
        assertThat(ofAda.stream().mapToLong(AuditEntry::count).sum()).isEqualTo(1000);
        assertThat(ofAda.size()).isBetween(50, 60);
        assertThat(ofAda.stream().map(AuditEntry::version).distinct().count()).isGreaterThan(7);
    }

    @Test
    void aTimeFindsTheSameEntriesAsAFilterWould() {
        settings = settings.with(new ChangeRetention(Duration.ofSeconds(320), 1 << 30));
        restartWith(3, FeatureLevel.HIGHEST);
        Random random = new Random(Long.getLong("seed", 1));
        for (int i = 0; i < 40; i++) {
            await(increment(db, numbered(i), DISK));
            if (i % 9 == 0) {
                create(counters(diskTable("t" + i)));
            } else if (i % 17 == 0) {
                reset();
            }
            cluster.runFor(random.nextInt(4) * SECOND);
        }

        List<AuditEntry> all = trail();
        assertThat(manager().node().disk().changeLog().segments()).hasSizeGreaterThan(1);
        for (AuditEntry entry : all) {
            long since = millisOf(entry) + random.nextInt(2);
            assertThat(read(follower(), since, false, 7))
                    .isEqualTo(all.stream()
                            .filter(other -> millisOf(other) >= since)
                            .toList());
        }
    }

    private static long millisOf(AuditEntry entry) {
        return Instant.parse(entry.time()).toEpochMilli();
    }

    @Test
    void oneCredentialsChangesLeaveRoomForAnothersAndThenMustWait() {
        AuditQueue queue = queueOf(follower());
        int flood = 0;
        for (; queue.hasRoomForChangeBy("acme"); flood++) {
            queue.addChange(new Origin("acme", "", 1), new AuditWords("remove limit", "x".repeat(4000)), "", true);
        }
        queue.addChange(new Origin("acme", "", 1), new AuditWords("remove limit", "was running"), "", true);
        assertThat(queue.hasRoomForChangeBy("beta")).isTrue();
        queue.addChange(new Origin("beta", "", 2), new AuditWords("add user", "beta-1"), "", false);

        List<AuditEntry> trail = trail();
        assertThat(trail).map(AuditTrailTest::describe).contains("add user beta-1");
        assertThat(trail).filteredOn(entry -> entry.credential().equals("acme")).hasSize(flood + 1);
        assertThat(queue.hasRoomForChangeBy("acme")).isTrue();
    }

    @Test
    void aDroppedTablesCommitSaysThatItsCountsAreGone() {
        await(increment(db, "a", DISK));
        assertThat(trail().getLast().tables()).singleElement().matches(table -> !table.dropped());
        await(db.tables().dropAsync(DISK));

        assertThat(trail().stream().flatMap(entry -> entry.tables().stream()))
                .singleElement()
                .matches(AuditEntry.Written::dropped);
    }

    @Test
    void aTablesEntriesHaveItsDraftsAndNoNamesake() {
        String draft = Drafts.nameFor("orders", 7);
        create(counters(diskTable(draft)));
        await(increment(db, "a", draft));
        queueOf(manager()).addAction("ada", "", new AuditWords("set credential", "orders: read:x"), "");

        assertThat(trail())
                .filteredOn(entry -> entry.concerns("orders"))
                .map(AuditEntry::action)
                .containsExactly("create table", "commit");
    }

    private long countedOfAFloodWhoseNodeEnds(int refusals) {
        SimulatedNode witness = follower();
        for (int number = 0; number < refusals; number++) {
            var _ = queueOf(witness).addRefusal("eve", "10.0.0.7:1", new AuditWords("drop table", DISK), "no right");
        }
        cluster.runFor(SECOND);
        witness.kill();
        witness.start();
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(61 * SECOND);
        return trail().stream()
                .filter(entry -> entry.credential().equals("eve"))
                .mapToLong(AuditEntry::count)
                .sum();
    }

    @Test
    void halfTheCountOfAFloodOutlastsItsNode() {
        assertThat(countedOfAFloodWhoseNodeEnds(1050)).isBetween(525L, 1050L);
    }

    @Test
    @KnownBug(journal = "a-note-ends-with-its-node", failsWith = "the count of refusals")
    void theCountOfAFloodOutlastsItsNode() {
        assertThat(countedOfAFloodWhoseNodeEnds(1050))
                .as("the count of refusals")
                .isEqualTo(1050);
    }

    private List<AuditEntry> orders() {
        return trail().stream()
                .filter(entry -> entry.action().equals(ORDER.action()))
                .toList();
    }

    @Test
    void aNoteIsRecordedOnceWheneverTheLockManagerEnds() {
        int rounds = 12;
        for (int round = 0; round < rounds; round++) {
            SimulatedNode old = manager();
            queueOf(follower()).addAction("ada" + round, "", ORDER, "");
            hangFlushes(round * SECOND / 50);
            cluster.runFor(SECOND / 5);
            old.kill();
            hangFlushes(0);
            cluster.awaitLeader();
            old.start();
            cluster.awaitReady(cluster.nodes());
        }

        assertThat(orders()).map(AuditEntry::credential).hasSize(rounds).doesNotHaveDuplicates();
    }

    @Test
    void orIfItsNodeFindsItInItsFolderAfterAReset() {
        SimulatedNode witness = follower();
        List<AuditNote> alike = Stream.generate(() -> queueOf(witness).addAction("ada", "", ORDER, ""))
                .limit(3)
                .toList();
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());

        alike.forEach(queueOf(witness)::addAction);
        queueOf(witness).addAction("ada", "", ORDER, "");

        assertThat(orders()).hasSize(alike.size() + 1);
    }

    @Test
    void aChangesNoteIsInItsCommitOrNowhere() {
        Version version = await(db.transactAsync(tx -> {
                    tx.note(ChangeNote.stated(new AuditWords("add user", "ada")).encode());
                    tx.add(DISK, with("id", "ada"), "count", 1);
                    return CompletableFuture.completedFuture(true);
                }))
                .version();
        assertFails(
                db.transactAsync(tx -> {
                    tx.note(ChangeNote.stated(new AuditWords("add user", "again"))
                            .encode());
                    tx.insert(DISK, with("id", "ada").and("count", 1));
                    return CompletableFuture.completedFuture(true);
                }),
                ErrorCode.ROW_EXISTS);

        assertThat(trail())
                .filteredOn(entry -> !entry.action().equals("create table"))
                .allMatch(entry -> entry.version().equals(version.toString()))
                .map(AuditTrailTest::describe)
                .containsExactly("client: add user ada", "commit [\"ada\"]");
    }

    @Test
    void aMalformedNoteIsRefused() {
        assertFails(
                db.transactAsync(tx -> {
                    tx.note(new byte[] {9, 1});
                    return CompletableFuture.completedFuture(true);
                }),
                ErrorCode.BAD_REQUEST);
    }

    @Test
    void aCallerLearnsOfItsRefusalOnlyOnceTheNoteIsKept() {
        CompletableFuture<Boolean> kept = new CompletableFuture<>();
        queueOf(manager()).keepRefusalsWith(_ -> kept);

        CompletableFuture<?> refused = db.tables().dropAsync("missing");
        await(increment(db, "a", DISK));
        cluster.runFor(SECOND);
        assertThat(refused).isNotDone();

        kept.complete(true);
        cluster.await("it is answered", refused::isDone);
        assertThat(refused).isCompletedExceptionally();
    }

    @Test
    void aTrimDeletesTheOldestNotesInSeveralCommitsAndLeavesItsOwn() {
        for (int number = 0; number < 200; number++) {
            queueOf(manager()).addAction("ada", "", new AuditWords("change seats", "n".repeat(30_000)), "");
            cluster.runFor(SECOND / 20);
        }
        Version through = Version.parse(read(manager(), 0, true, 1000).getLast().version());
        queueOf(manager()).addAction("ada", "", ORDER, "");
        cluster.runFor(SECOND);
        Version ordered = manager().node().disk().changeLog().head().version();
        assertThatThrownBy(() -> await(new Site(db).trimTrail(new Version(through.epoch() + 1, 1))))
                .hasMessageContaining("has not reached");
        cluster.await(
                "the refusal is committed",
                () -> manager().node().disk().changeLog().head().version().compareTo(ordered) > 0);

        assertThat(await(new Site(db).trimTrail(through))).isEqualTo(through);
        cluster.runFor(SECOND);
        assertThat(await(new Site(db).trimTrail(through))).isEqualTo(Version.ZERO);

        for (SimulatedNode node : cluster.nodes()) {
            List<AuditEntry> left = read(node, 0, true, 1000);
            assertThat(describe(left.getFirst())).isEqualTo("change seats n4");
            assertThat(left.get(1).refusal()).contains("has not reached");
            assertThat(left.get(1).action()).isEqualTo("trim audit trail");
            assertThat(left.subList(2, left.size()))
                    .hasSizeGreaterThan(1)
                    .allMatch(entry -> entry.action().equals("trim audit trail"));
            assertThat(left.getLast().target()).isEqualTo("through version " + through);
            assertThat(read(node, 0, false, 1000)).containsAll(left);
        }
    }

    @Test
    void aTrimWaitsForTheEntriesThatAreOnTheirWayToTheStore() {
        cluster.runFor(SECOND);
        cluster.nodes().forEach(node -> node.tableDisk().hang(SECOND, false));
        create(counters(diskTable("late")));

        await(new Site(db).trimTrail(await(db.reads().versionAsync())));

        cluster.runFor(3 * SECOND);
        assertThat(read(manager(), 0, true, 1000)).map(AuditEntry::action).containsOnly("trim audit trail");
    }
}
