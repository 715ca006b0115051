package io.twinlog.client;

import static io.twinlog.client.ScriptedCluster.A;
import static io.twinlog.client.ScriptedCluster.B;
import static io.twinlog.client.ScriptedCluster.C;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.ScriptedCluster.Received;
import io.twinlog.client.internal.Catalog;
import io.twinlog.client.internal.ChangeQuota;
import io.twinlog.client.internal.Holdings;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ChangePage;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.ChangePageCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WatchTest extends ScriptedTest {
    private final List<WatchEvent> events = new ArrayList<>();

    private Twinlog connect() {
        return cluster.connect(Twinlog.options(A).readFrom(List.of(B, C)));
    }

    private Received startWatch() {
        CompletableFuture<Watch> watch = connect().watchAsync("memory", List.of(), null, events::add);
        Received call = cluster.nextCall();
        call.done(10);
        assertThat(cluster.outcome(watch).start()).isEqualTo(new Version(1, 10));
        return call;
    }

    private static StoredRow row(String id, long n) {
        ByteSink value = new ByteSink().writeByte(0);
        Values.write(Value.of(n), value);
        return new StoredRow(Keys.encode(List.of(Value.of(id))), value.toByteArray());
    }

    private static Reply.Change put(long position, StoredRow row) {
        return new Reply.Change(position, row.key(), null, row.value());
    }

    private void send(Received watch, long through, Reply.Change... changes) {
        watch.link()
                .reply(new Reply.Changes(
                        watch.call().sequence(), MEMORY.id(), List.of(changes), new Version(1, through)));
        cluster.pass(1);
    }

    private void end(Received watch, Reply.WatchEnd why, Version at) {
        watch.link().reply(new Reply.WatchEnded(watch.call().sequence(), why, at));
        cluster.pass(1);
    }

    private static Version after(Received watch) {
        return ((Command.Watch) watch.command()).after();
    }

    @Test
    void aWatchMovesOffASilentNodeAndResumesAfterItsLastVersion() {
        Received first = startWatch();
        send(first, 12, put(11, row("x", 5)));
        cluster.frozen.add(B);
        Received second = cluster.nextCall();
        assertThat(second.node()).isEqualTo(C);
        assertThat(after(second)).isEqualTo(new Version(1, 12));

        cluster.frozen.clear();
        send(first, 14, put(13, row("x", 6)));
        send(second, 14, put(13, row("x", 6)));
        assertThat(events)
                .flatMap(event -> ((WatchEvent.Changes) event).changes())
                .map(change -> change.version() + "=" + change.row().getLong("n"))
                .containsExactly("1.11=5", "1.13=6");
    }

    @Test
    void aWatchStaysOnASilentNodeUntilAnotherHasAnswered() {
        Received first = startWatch();
        cluster.frozen.addAll(List.of(A, B, C));
        cluster.pass(2000);
        assertThat(cluster.otherRequests).as("moves").noneMatch(Request.Unwatch.class::isInstance);

        cluster.frozen.remove(B);
        send(first, 12, put(11, row("x", 5)));

        assertThat(events).hasSize(1);
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void aWatchOfSeveralTablesReservesNothingForOneWhoseChangesItHasTold() {
        Table second = new Table(
                7,
                TableBuilder.memoryTable("second")
                        .key("id", STRING)
                        .column("n", INT64)
                        .build(),
                List.of());
        cluster.schema = new Schema(1, 10, List.of(second, MEMORY));
        AtomicLong used = new AtomicLong();
        ChangeQuota oneBatch = new ChangeQuota() {
            @Override
            public boolean hasRoom(long held, long bytes) {
                return used.get() == 0;
            }

            @Override
            public boolean mayResume(long declinedBytes, long promisedToOthers) {
                return used.get() == 0;
            }

            @Override
            public void add(long bytes) {
                used.addAndGet(bytes);
            }
        };
        Twinlog db = Twinlog.options(A).readFrom(List.of(B)).connect(cluster, new Holdings(new Catalog(100), oneBatch));
        cluster.pass(20);
        var opened = db.watchAsync(List.of("second", "memory"), new Version(1, 10), events::add);
        ByteSink schema = new ByteSink();
        cluster.schema.write(schema);
        cluster.nextCall().done(1, 10, schema.toByteArray());
        Received idle = nextWatch();
        Received busy = nextWatch();
        List.of(idle, busy).forEach(watch -> watch.done(10));
        var unused = cluster.outcome(opened);
        idle.link()
                .reply(new Reply.Changes(
                        idle.call().sequence(), second.id(), List.of(put(11, row("x", 1))), new Version(1, 20)));
        send(busy, 12);
        send(busy, 13, put(13, row("y", 1)));

        idle = nextWatch();
        busy = nextWatch();
        List.of(idle, busy).forEach(watch -> watch.done(20));
        send(busy, 13, put(13, row("y", 1)));
        busy.link().reply(new Reply.WatchProgress(new Version(1, 30), List.of()));
        cluster.pass(100);

        assertThat(events)
                .flatMap(event -> ((WatchEvent.Changes) event).changes())
                .hasSize(2);
        assertThat(used).as("the room that it keeps").hasValue(0);
    }

    private Received nextWatch() {
        Received call = cluster.nextCall();
        assertThat(call.command()).isInstanceOf(Command.Watch.class);
        return call;
    }

    @Test
    void aConnectionsProgressMovesOnlyTheWatchesThatHaveStartedAndDoNotLag() {
        Twinlog db = connect();
        List<Received> watches = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            var unused = db.watchAsync("memory", List.of(), new Version(1, 10), events::add);
            watches.add(cluster.nextCall());
        }
        watches.get(0).done(10);
        watches.get(1).done(10);

        List<Long> lagging = List.of(watches.get(1).call().sequence());
        watches.get(0).link().reply(new Reply.WatchProgress(new Version(1, 50), lagging));
        cluster.pass(1);
        cluster.frozen.add(B);

        assertThat(events).containsExactly(new WatchEvent.Changes(List.of(), new Version(1, 50)));
        assertThat(List.of(cluster.nextCall(), cluster.nextCall(), cluster.nextCall()))
                .map(resumed -> after(resumed).position())
                .containsExactly(50L, 10L, 10L);
    }

    @Test
    void aResetIsAnEventAndTheWatchGoesOnFromTheNewEpochsStart() {
        end(startWatch(), Reply.WatchEnd.RESET, new Version(2, 33));
        assertThat(events).containsExactly(new WatchEvent.Reset(new Version(2, 0)));
        assertThat(after(cluster.nextCall())).isEqualTo(new Version(2, 0));
    }

    @Test
    void aGapIsReportedOnlyAfterOtherNodesHaveBeenAsked() {
        end(startWatch(), Reply.WatchEnd.GAP, new Version(1, 90));
        for (String node : List.of(C, A)) {
            assertThat(events).isEmpty();
            Received retry = cluster.nextCall();
            assertThat(retry.node()).isEqualTo(node);
            assertThat(after(retry)).isEqualTo(new Version(1, 10));
            end(retry, Reply.WatchEnd.GAP, new Version(1, 91));
        }
        assertThat(events).containsExactly(new WatchEvent.Gap(new Version(1, 91)));
        assertThat(after(cluster.nextCall())).isEqualTo(new Version(1, 91));
    }

    @Test
    void aBlockedListenerPausesTheStreamAndMissesNothing() {
        Received watch = startWatch();
        List<Runnable> blocked = new ArrayList<>();
        cluster.blockedListeners = blocked;
        for (int position = 11; position < 50; position++) {
            send(watch, position, new Reply.Change(position, row("x", 0).key(), null, new byte[1 << 20]));
        }
        assertThat(cluster.otherRequests)
                .contains(new Request.Unwatch(watch.call().sequence()));
        assertThat(cluster.calls).isEmpty();

        blocked.forEach(Runnable::run);
        assertThat(events).hasSize(15);
        assertThat(after(cluster.nextCall())).isEqualTo(new Version(1, 25));
    }

    @Test
    void manyBlockedListenersShareOneBoundAndDoNotStopAHealthyWatch() {
        Twinlog db = connect();
        List<Received> watches = new ArrayList<>();
        for (int i = 0; i < 21; i++) {
            var unused = db.watchAsync("memory", List.of(), null, events::add);
            watches.add(cluster.nextCall());
            watches.get(i).done(10);
        }
        List<Runnable> blocked = new ArrayList<>();
        cluster.blockedListeners = blocked;
        Reply.Change large = new Reply.Change(11, row("x", 0).key(), null, new byte[10 << 20]);
        watches.subList(0, 20).forEach(watch -> send(watch, 11, large));
        send(watches.get(20), 11, put(11, row("x", 1)));
        cluster.pass(1000);
        assertThat(blocked).hasSize(6 + 1);
        assertThat(cluster.calls).isEmpty();

        blocked.forEach(Runnable::run);
        assertThat(after(cluster.nextCall())).isEqualTo(new Version(1, 10));
        assertThat(cluster.calls).hasSize(6 - 1);
    }

    @Test
    void aMirrorIsWholeOnlyOnceItsWatchHasPassedItsListing() {
        CompletableFuture<Mirror> opening = connect().mirrorAsync("memory", List.of());
        cluster.nextCall().done(1, 10, cluster.schema.encode());
        Received watch = cluster.nextCall();
        watch.done(10);
        Received scan = cluster.nextCall();
        StoredRow gone = row("gone", 1);
        send(watch, 12, put(11, row("changed", 2)), new Reply.Change(12, gone.key(), gone.value(), null));
        ByteSink page = new ByteSink();
        Results.writeRows(page, 0, MEMORY.id(), List.of(row("changed", 1), gone, row("kept", 1)), true);
        scan.done(1, 10, page.toByteArray());
        page = new ByteSink();
        Results.writeRows(page, 0, MEMORY.id(), List.of(row("late", 1)), false);
        cluster.nextCall().done(1, 15, page.toByteArray());
        cluster.pass(100);
        assertThat(opening).isNotDone();

        send(watch, 15, put(15, row("late", 1)));
        Mirror mirror = cluster.outcome(opening);
        assertThat(mirror.rows())
                .map(row -> row.getString("id") + row.getLong("n"))
                .containsExactlyInAnyOrder("changed2", "kept1", "late1");
        assertThat(mirror.version()).isEqualTo(new Version(1, 15));

        end(watch, Reply.WatchEnd.RESET, new Version(2, 0));
        assertThat(mirror.get("kept")).isEmpty();
        assertThat(mirror.isFollowing()).isFalse();
    }

    @Test
    void aPageOfTheChangeLogMayTakeLongerThanTheTimeout() {
        List<WatchEvent> heard = new ArrayList<>();
        var unused =
                cluster.connect().withTimeout(Duration.ofSeconds(1)).watchAsync("disk", List.of(), null, heard::add);
        ScriptedCluster.Received first = cluster.nextCall();
        first.done(10);
        Version start = new Version(2, 0);
        first.link().reply(new Reply.WatchEnded(first.call().sequence(), Reply.WatchEnd.RESET, start));
        byte[] page = ChangePageCodec.encode(new ChangePage(false, start, 0, 0, HistoryPosition.UNKNOWN, List.of()));

        for (int step = 0; step < 300; step++) {
            cluster.pass(100);
            ScriptedCluster.Received call = cluster.calls.poll();
            if (call != null && call.command() instanceof Command.ReadChanges) {
                cluster.schedule(3000 * ScriptedCluster.MS, () -> call.done(2, 0, page));
            }
        }
        assertThat(heard).containsExactly(new WatchEvent.Reset(start));
    }
}
