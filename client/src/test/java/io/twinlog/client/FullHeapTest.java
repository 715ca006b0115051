package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinlog.client.internal.Call;
import io.twinlog.client.internal.Catalog;
import io.twinlog.client.internal.ChangeQuota;
import io.twinlog.client.internal.ColumnNames;
import io.twinlog.client.internal.Holdings;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ChangePage;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.ChangePageCodec;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A heap that is full for a moment may cost a client some time, but no change. */
class FullHeapTest extends ScriptedTest {
    @BeforeEach
    void ignoreReports() {
        Thread.currentThread().setUncaughtExceptionHandler((thread, error) -> {});
    }

    @AfterEach
    void heedReports() {
        Thread.currentThread().setUncaughtExceptionHandler(null);
    }

    private void whenOffloading(Predicate<Runnable> instead) {
        cluster.blockedListeners = new AbstractList<>() {
            @Override
            public boolean add(Runnable task) {
                return instead.test(task);
            }

            @Override
            public Runnable get(int index) {
                throw new IndexOutOfBoundsException(index);
            }

            @Override
            public int size() {
                return 0;
            }
        };
    }

    @Test
    void anEventThatNoThreadCouldBeMadeForRunsBeforeTheNext() {
        List<String> ran = new ArrayList<>();
        Mailbox mailbox = new Mailbox(cluster);
        whenOffloading(task -> {
            throw new OutOfMemoryError("no thread");
        });
        var unused = catchThrowable(() -> mailbox.execute(() -> ran.add("first")));
        cluster.blockedListeners = null;
        mailbox.execute(() -> ran.add("second"));
        cluster.pass(1);

        assertThat(ran).containsExactly("first", "second");
    }

    @Test
    void aWatchThatFailsWhileItFillsAGapReportsTheGapAndGoesOn() {
        List<WatchEvent> events = new ArrayList<>();
        var unused = cluster.connect().watchAsync("disk", List.of(), null, events::add);
        ScriptedCluster.Received first = cluster.nextCall();
        first.done(10);
        Version start = new Version(2, 0);
        first.link().reply(new Reply.WatchEnded(first.call().sequence(), Reply.WatchEnd.RESET, start));
        Map<Boolean, ScriptedCluster.Received> byIsWatch = Stream.of(cluster.nextCall(), cluster.nextCall())
                .collect(Collectors.toMap(call -> call.command() instanceof Command.Watch, call -> call));

        whenOffloading(task -> {
            cluster.blockedListeners = null;
            cluster.execute(task);
            throw new IllegalStateException("where a full heap would throw");
        });
        ChangePage page = new ChangePage(false, start, 0, 0, HistoryPosition.UNKNOWN, List.of());
        byIsWatch.get(false).done(2, 0, ChangePageCodec.encode(page));
        ScriptedCluster.Received second = byIsWatch.get(true);
        second.done(2, 0, new byte[0]);
        second.link().reply(new Reply.Changes(second.call().sequence(), DISK.id(), List.of(), new Version(2, 7)));
        cluster.pass(10);

        assertThat(events)
                .endsWith(
                        new WatchEvent.Gap(start),
                        new WatchEvent.Reset(start),
                        new WatchEvent.Changes(List.of(), new Version(2, 7)));
    }

    @Test
    void aMirrorThatFailsHalfWayThroughABatchListsAgain() {
        CompletableFuture<Mirror> opening = cluster.connect().mirrorAsync("memory", List.of());
        cluster.nextCall().done(1, 10, cluster.schema.encode());
        ScriptedCluster.Received watch = cluster.nextCall();
        watch.done(10);
        ByteSink page = new ByteSink();
        Results.writeRows(page, 0, MEMORY.id(), List.of(), false);
        cluster.nextCall().done(1, 10, page.toByteArray());
        Mirror mirror = cluster.outcome(opening);

        // A change with no row at all makes the mirror throw at the place where a full heap would.
        byte[] key = Keys.encode(List.of(Value.of("lost")));
        List<Reply.Change> changes =
                List.of(new Reply.Change(11, key, null, null), new Reply.Change(11, key, null, new byte[] {0, 0}));
        long sequence = watch.call().sequence();
        watch.link().reply(new Reply.Changes(sequence, MEMORY.id(), changes, new Version(1, 11)));
        watch.link().reply(new Reply.Changes(sequence, MEMORY.id(), List.of(), new Version(1, 12)));
        cluster.pass(600);

        assertThat(mirror.version()).isEqualTo(new Version(1, 10));
        assertThat(cluster.calls).anyMatch(call -> call.command() instanceof Command.Watch);
    }

    @ParameterizedTest
    @ValueSource(strings = {"done", "ABORTED", "MEMORY_FULL"})
    void aCallEndsThoughItsAnswerMeetsAFullHeap(String answer) {
        List<String> endings = new ArrayList<>();
        Calls calls = cluster.connect().calls;
        calls.core().submit(new Call(new Command.DropTable("disk"), null, true, calls.terms()) {
            private boolean isFull = true;

            @Override
            protected void done(Reply.Done done, ColumnNames names) {
                end("done");
            }

            @Override
            protected void failed(Reply.Failed failed) {
                end(failed.code().name());
            }

            private void end(String how) {
                if (isFull) {
                    isFull = false;
                    throw new OutOfMemoryError("scripted");
                }
                endings.add(how);
            }
        });
        if (answer.equals("done")) {
            cluster.nextCall().done(10);
        } else {
            cluster.nextCall().fail(ErrorCode.valueOf(answer));
        }
        assertThat(catchThrowable(() -> cluster.pass(10))).isInstanceOf(OutOfMemoryError.class);

        cluster.pass(60_000);
        assertThat(endings).containsExactly(answer.replace("MEMORY_FULL", "UNKNOWN_OUTCOME"));
    }

    /** It has room for one thing at a time. */
    private static final class TightQuota implements ChangeQuota {
        boolean heapIsFull;
        long used;

        @Override
        public boolean hasRoom(long held, long bytes) {
            if (heapIsFull) {
                heapIsFull = false;
                throw new OutOfMemoryError("scripted");
            }
            return used == 0;
        }

        @Override
        public boolean mayResume(long declinedBytes, long promisedToOthers) {
            return used == 0;
        }

        @Override
        public void add(long bytes) {
            used += bytes;
        }
    }

    /** A watch from 1.10 whose node has gone on from 1.20, and that has asked the change log for the rest. */
    private final class CatchingUp {
        final TightQuota quota = new TightQuota();
        final List<String> heard = new ArrayList<>();
        final ScriptedCluster.Received stream;
        final ScriptedCluster.Received read;

        CatchingUp() {
            var unused = Twinlog.options(ScriptedCluster.A)
                    .connect(cluster, new Holdings(new Catalog(0), quota))
                    .onNode(ScriptedCluster.A)
                    .watchAsync("disk", List.of(), null, this::hear);
            ScriptedCluster.Received first = cluster.nextCall();
            first.done(10);
            first.link().reply(new Reply.WatchEnded(first.call().sequence(), Reply.WatchEnd.GAP, new Version(1, 20)));
            Map<Boolean, ScriptedCluster.Received> byIsWatch = Stream.of(cluster.nextCall(), cluster.nextCall())
                    .collect(Collectors.toMap(call -> call.command() instanceof Command.Watch, call -> call));
            stream = byIsWatch.get(true);
            read = byIsWatch.get(false);
        }

        private void hear(WatchEvent event) {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().forEach(change -> heard.add(change.version().toString()));
            } else {
                heard.add(event.toString());
            }
        }

        void send(List<Reply.Change> changes) {
            stream.done(20);
            stream.link().reply(new Reply.Changes(stream.call().sequence(), DISK.id(), changes, new Version(1, 25)));
            cluster.pass(1);
        }
    }

    private static Reply.Change changeAt(long position) {
        return new Reply.Change(position, Keys.encode(List.of(Value.of("id"))), null, new byte[] {0, 0});
    }

    /** The log has changes at 1.15 and 1.25. */
    private void answerFromTheLog(ScriptedCluster.Received read) {
        Version until = ((Command.ReadChanges) read.command()).until();
        List<Reply.Change> changes = Stream.of(changeAt(15), changeAt(25))
                .filter(change -> change.position() <= until.position())
                .toList();
        read.done(
                1,
                0,
                ChangePageCodec.encode(new ChangePage(
                        false,
                        until,
                        1,
                        Long.MAX_VALUE,
                        HistoryPosition.UNKNOWN,
                        List.of(new ChangePage.Run(DISK, changes)))));
        cluster.pass(50);
    }

    @Test
    void aPageThatMeetsAFullHeapIsReadAgain() {
        CatchingUp watch = new CatchingUp();
        watch.quota.heapIsFull = true;
        answerFromTheLog(watch.read);
        assertThat(watch.heard).isEmpty();

        answerFromTheLog(cluster.nextCall());
        assertThat(watch.heard).containsExactly("1.15");
    }

    @Test
    void changesThatAreHeldBackMakeWayForAPage() {
        CatchingUp watch = new CatchingUp();
        watch.send(List.of(changeAt(25)));
        answerFromTheLog(watch.read);
        assertThat(watch.heard).isEmpty();

        answerFromTheLog(cluster.nextCall());
        assertThat(watch.heard).containsExactly("1.15", "1.25");
        assertThat(watch.quota.used).isZero();
    }

    @Test
    void aDiskWatchWaitsForRoomToDecodeItsChanges() {
        CatchingUp watch = new CatchingUp();
        answerFromTheLog(watch.read);
        AtomicBoolean heapIsFull = new AtomicBoolean();
        List<Runnable> listeners = new ArrayList<>();
        cluster.blockedListeners = listeners;
        watch.send(new AbstractList<>() {
            @Override
            public Reply.Change get(int index) {
                if (heapIsFull.getAndSet(false)) {
                    throw new OutOfMemoryError("scripted");
                }
                return changeAt(25);
            }

            @Override
            public int size() {
                return 1;
            }
        });
        heapIsFull.set(true);
        listeners.forEach(Runnable::run);

        assertThat(heapIsFull).isFalse();
        assertThat(watch.heard).containsExactly("1.15", "1.25");
    }
}
