package io.twinlog.node.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.Clock;
import io.twinlog.ports.HeapGauge;
import io.twinlog.ports.Threads;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.admission.HeapBudget;
import io.twinlog.transactions.commit.Counters;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.diskrows.DiskReader;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.FetchResult;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A client names an answer's columns by the last schema that it was sent. The test is the loop, and its worker is late. */
class SchemaOrderTest implements Threads, Clock, LoopRequests {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Safepoint safepoint = new Safepoint(this, this);

    @AutoClose
    private final DiskRows rows = new DiskRows(safepoint, 1, 1 << 10, 1 << 10);

    private final HeapBudget budget = new HeapBudget(this, EngineSettings.DEFAULT.pendingBytes());
    private final WorkerGroup place =
            new WorkerGroup(this, HeapGauge.NONE, this, safepoint, budget, rows, new Counters());
    private final Worker worker = new Worker(0, place, this);
    private final List<String> heard = new ArrayList<>();
    private ClientConnection connection;

    @Test
    void noSchemaOvertakesAnAnswerFromBeforeIt() {
        announce(1);
        var _ = new LocalCaller(worker, this::hear);
        catchUp();

        announce(2);
        connection.send(new Reply.Done(1, 1, 1, new byte[0]));
        announce(3);
        catchUp();
        assertThat(heard).containsExactly("schema 1", "schema 2", "answer", "schema 3");
    }

    @Test
    void norDoesThatOfAReadWhichTheNodeAnswersOnceItHasLostTheLead() {
        announce(1);
        LocalCaller caller = new LocalCaller(worker, this::hear);
        catchUp();
        Command read = new Command.Read(new Command.ProgramRef(0, new Program(List.of())), new byte[0], true);
        caller.send(new Request.Call(2, 1000, 0, null, read));

        connection.send(new Reply.Done(1, 1, 1, new byte[0]));
        MemoryState memory = new MemoryState(safepoint, new HistoryId(1, 1), 1, rows);
        Schema later = new Schema(2, Schema.FIRST_TABLE_ID, List.of());
        memory.publish(
                safepoint.stopWorkers(), 1, new SchemaChange.Whole(later, ""), new Writes(new ByteSource(new byte[0])));
        announce(2);
        place.setView(safepoint.stopWorkers(), new TableView.Following(memory));
        worker.onViewChanged();
        safepoint.resumeWorkers();
        for (int pass = 0; pass < 2; pass++) {
            var _ = worker.poll(Integer.MAX_VALUE);
            catchUp();
        }
        assertThat(heard).containsExactly("schema 1", "answer", "schema 2", "answer");
    }

    private void announce(long revision) {
        place.setSchema(new Schema(revision, Schema.FIRST_TABLE_ID, List.of()));
        worker.onSchemaChanged();
    }

    private void catchUp() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
            worker.replies.flush();
        }
    }

    private void hear(Reply reply) {
        switch (reply) {
            case Reply.SchemaChanged whole ->
                heard.add("schema " + whole.schema().revision());
            case Reply.SchemaEdited edited ->
                heard.add("schema " + edited.edit().revision());
            case Reply.Done _ -> heard.add("answer");
            default -> {}
        }
    }

    @Override
    public void onRequest(ClientConnection from, Request hello) {
        connection = from;
        from.send(new Reply.Welcome(Wire.HIGHEST_VERSION, 1, from.principal(), List.of()));
    }

    @Override
    public boolean onCall(ClientConnection from, HandedCall call) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onClosed(ClientConnection closed) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void fetch(List<FetchRequest> wanted, DiskReader.Asker asker, Consumer<List<FetchResult>> done) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void whenCurrent(MemoryState memory, Runnable action) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int workers() {
        return 1;
    }

    @Override
    public void onLoop(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void onWorker(int number, Runnable task) {
        tasks.add(task);
    }

    @Override
    public void awaitWorkers(int times) {}

    @Override
    public long nowNanos() {
        return 0;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
