package io.twinlog.node.sessions;

import io.twinlog.node.activity.Activity;
import io.twinlog.ports.Clock;
import io.twinlog.ports.HeapGauge;
import io.twinlog.ports.Threads;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.transactions.admission.BulkLimiter;
import io.twinlog.transactions.admission.HeapBudget;
import io.twinlog.transactions.admission.HeapMeter;
import io.twinlog.transactions.admission.LoopTime;
import io.twinlog.transactions.commit.Counters;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.execute.Programs;
import io.twinlog.transactions.execute.Workspace;
import io.twinlog.transactions.execute.WritingWorkspace;
import io.twinlog.transactions.site.LinkNews;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** What a node's workers share with each other and with the loop. The loop alone changes it. */
public final class WorkerGroup {
    /** From this size, a run's writes and results are let through only if the heap really has room for their copies. */
    private static final long HEAVY_RUN_BYTES = 2 << 20;

    /** Smaller ones can only fill their pools. */
    private static final long HEAVY_READ_BYTES = 1 << 20;

    /** So many more copies of them exist at once on the way through the logs and to the client. */
    private static final int LATER_COPIES = 2;

    final Clock clock;
    final HeapGauge heap;
    final Threads threads;
    final Safepoint safepoint;
    public final HeapBudget budget;
    public final Programs programs;
    final DiskRows diskRows;
    final BulkLimiter bulkLimiter;
    final LoopTime loopTime = new LoopTime();
    public final Counters counters;
    public final Activity activity;
    public final LinkNews linkNews;
    final SchemaFeed schemaFeed;
    final AtomicInteger sessions = new AtomicInteger();

    private volatile TableView view = new TableView.Unfit();
    private volatile boolean following;
    private volatile boolean onProbation;
    private volatile long clusterId;
    private volatile long sharedId;
    private volatile Reply.Pong pong = new Reply.Pong(0, 0);
    private volatile Schema schema = Schema.EMPTY;
    private volatile long suspectBefore;
    private volatile SeatNews seatNews = _ -> true;
    private final AtomicBoolean wantsSeatNews = new AtomicBoolean();

    public WorkerGroup(
            Clock clock,
            HeapGauge heap,
            Threads threads,
            Safepoint safepoint,
            HeapBudget budget,
            DiskRows diskRows,
            Counters counters) {
        this.clock = clock;
        this.heap = heap;
        this.threads = threads;
        this.bulkLimiter = new BulkLimiter(threads.helpers() + 1);
        this.safepoint = safepoint;
        this.budget = budget;
        this.programs = new Programs(budget.programs());
        this.diskRows = diskRows;
        this.counters = counters;
        this.activity = new Activity(clock);
        this.linkNews = new LinkNews(clock);
        this.schemaFeed = new SchemaFeed(budget.answers());
    }

    /** The open sessions of all workers. */
    public int sessionCount() {
        return sessions.get();
    }

    public TableView view() {
        return view;
    }

    public void setView(Safepoint.Stopped stopped, TableView newView) {
        view = newView;
    }

    /** Whether the node hears from a leader, or a replica from its source. */
    public boolean isFollowing() {
        return following;
    }

    /** Makes suspects of the calls that were first sent before this position of the disk log. Zero ends that. */
    public void suspectCallsBefore(long diskPosition) {
        suspectBefore = diskPosition;
    }

    /** Whether a heavy call has depended on it, since this was last asked. */
    public boolean takeWishForSeatNews() {
        return wantsSeatNews.getAndSet(false);
    }

    public void tell(SeatNews news) {
        seatNews = news;
    }

    /** Whether the call may have ended another node, while the cluster could not bear the loss of this one. */
    boolean suspects(Call call) {
        if (call.encoded.isLostRead()) {
            wantsSeatNews.set(true);
            return seatNews.mayLackSpareSince(call.sentAtNanos);
        }
        Request.FirstSent firstSent = call.encoded.firstSent();
        return firstSent != null && firstSent.diskPosition() < suspectBefore;
    }

    /** The answer to a ping. */
    public Reply.Pong pong() {
        return pong;
    }

    /** Runs in each pass. It writes only what has changed, since workers read all of this. */
    public void note(boolean isFollowing, long epoch, long diskPosition) {
        if (following != isFollowing) {
            following = isFollowing;
        }
        if (pong.epoch() != epoch || pong.diskPosition() != diskPosition) {
            pong = new Reply.Pong(epoch, diskPosition);
        }
    }

    public void noteCluster(long id, long shared) {
        if (clusterId != id || sharedId != shared) {
            clusterId = id;
            sharedId = shared;
        }
    }

    /** It lets a client tell this site from the other, and from one that was rebuilt. */
    Reply.Rejected rejectionBySite(Failure failure) {
        long primaryOf = Generations.isStandby(pong.epoch()) ? 0 : sharedId;
        return new Reply.Rejected(failure.code(), failure.getMessage(), clusterId, primaryOf);
    }

    public void noteProbation(boolean isOnProbation) {
        if (onProbation != isOnProbation) {
            onProbation = isOnProbation;
        }
    }

    /** Whether readers would do better at another node. */
    boolean isOnProbation() {
        return onProbation;
    }

    /** The last that was committed here. */
    public Schema schema() {
        return schema;
    }

    public boolean lacks(Schema committed) {
        return SchemaEdition.of(schema).precedes(committed);
    }

    public void setSchema(Schema committed) {
        schemaFeed.advanceTo(committed);
        schema = committed;
    }

    /** Throws while the run can still be refused. */
    void checkRoomForCopies(Call call, Workspace run, int resultBytes) {
        long written = run instanceof WritingWorkspace writing && call.commits() ? writing.writeBytes() : 0;
        long bytes = written + resultBytes;
        if (bytes >= HEAVY_RUN_BYTES && !hasRoomBesideDiskLog(call, LATER_COPIES * bytes)) {
            throw HeapMeter.NEARLY_FULL;
        }
    }

    /** Whether a request or a reply that takes so much may be read now. Safe on any thread. */
    public boolean mayRead(long bytes) {
        return bytes < HEAVY_READ_BYTES || heap.canHold(bytes + budget.diskLog().admittedWeight());
    }

    /** The commits in the disk log will be copied again when they are applied, and can no longer be refused. */
    boolean hasRoomBesideDiskLog(Call call, long bytes) {
        long wanted = bytes + budget.diskLog().admittedWeight() - call.diskWeight();
        return wanted < HEAVY_RUN_BYTES || call.session.isOwn() || heap.hasRoomFor(wanted);
    }
}
