package io.twinlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One member of a {@link TestGroup}, with a disk that loses its outstanding write in a crash. */
final class TestMember implements RaftHost, LogStorage {
    final Member id;
    Raft raft;
    boolean running;
    boolean diskStalled;
    /** The last entry that the group has checked here. */
    long applied;

    private final TestGroup group;
    private final List<Runnable> stalledWrites = new ArrayList<>();
    private final List<Entry> diskEntries = new ArrayList<>();
    private final List<ReadIndex> openReads = new ArrayList<>();
    private Ballot diskBallot = Ballot.NONE;
    private Position diskBase = Position.START;
    private Configuration diskConfiguration;
    private int boot;
    private boolean writing;
    private long wakeAt;

    TestMember(TestGroup group, Member id, Configuration configuration) {
        this.group = group;
        this.id = id;
        this.diskConfiguration = configuration;
    }

    void start() {
        running = true;
        applied = diskBase.index();
        wakeAt = Long.MAX_VALUE;
        raft = new Raft(
                id, diskBallot, new RaftLog(diskBase, diskConfiguration, diskEntries), this, this, group.tuning);
        step(() -> {});
    }

    void crash() {
        running = false;
        writing = false;
        stalledWrites.clear();
        openReads.clear();
        boot++;
    }

    /** As if it had stored the entry before it crashed. */
    void addToDisk(Entry entry) {
        diskEntries.add(entry);
    }

    void resumeDisk() {
        diskStalled = false;
        List.copyOf(stalledWrites).forEach(write -> later(0, write));
        stalledWrites.clear();
    }

    void step(Runnable action) {
        if (!running) {
            return;
        }
        action.run();
        raft.flush();
        assertThat(raft.fork()).isNull();
        group.check(this);
        checkReads();
        long deadline = raft.nextDeadline();
        if (deadline < wakeAt) {
            wakeAt = deadline;
            later(Math.max(0, deadline - nowNanos()), () -> {
                if (wakeAt == deadline) {
                    wakeAt = Long.MAX_VALUE;
                }
            });
        }
    }

    /** Asks for a read index, which must cover all that any member has committed by now. */
    void read() {
        step(() -> openReads.add(new ReadIndex(raft.requestReadIndex(), group.committed.size())));
    }

    private void checkReads() {
        while (!openReads.isEmpty()
                && openReads.getFirst().round() <= raft.readIndex().round()) {
            assertThat(raft.readIndex().index())
                    .as("the read index")
                    .isBetween(openReads.removeFirst().index(), raft.log().commitIndex());
            group.reads++;
        }
    }

    /** Forgets what is applied: from memory, and if asked from the disk too. */
    void compact(boolean diskToo) {
        raft.trim(applied, 0);
        RaftLog log = raft.log();
        if (diskToo && log.baseIndex() > diskBase.index()) {
            diskEntries.subList(0, (int) (log.baseIndex() - diskBase.index())).clear();
            diskBase = log.base();
            diskConfiguration = log.configurationAt(log.baseIndex());
        }
    }

    void copyFrom(TestMember source) {
        RaftLog from = source.raft.log();
        if (writing || source.applied < raft.log().commitIndex()) {
            return;
        }
        applied = source.applied;
        diskBase = from.positionAt(applied);
        diskConfiguration = from.configurationAt(applied);
        raft.restore(diskBase, diskConfiguration, source.raft.term());
        diskBallot = raft.ballot();
        diskEntries.clear();
        diskEntries.addAll(raft.log().entriesAfter(applied, raft.log().lastIndex(), Long.MAX_VALUE));
        group.copies++;
    }

    boolean holdsDurably(Position position) {
        long offset = position.index() - diskBase.index() - 1;
        return offset < 0
                || (offset < diskEntries.size() && diskEntries.get((int) offset).term() == position.term());
    }

    @Override
    public void write(Ballot ballot, List<Entry> entries, Runnable durable) {
        writing = true;
        Runnable finish = () -> {
            writing = false;
            diskBallot = ballot;
            if (!entries.isEmpty()) {
                int keep = (int) (entries.getFirst().index() - diskBase.index() - 1);
                diskEntries.subList(keep, diskEntries.size()).clear();
                diskEntries.addAll(entries);
            }
            durable.run();
        };
        if (diskStalled) {
            stalledWrites.add(finish);
        } else {
            later(group.diskDelay(), finish);
        }
    }

    @Override
    public Position archiveStart() {
        return diskBase;
    }

    @Override
    public void readArchive(long afterIndex, int maxBytes, Consumer<Archived> done) {
        later(group.diskDelay(), () -> {
            int from = (int) (afterIndex - diskBase.index());
            if (from < 0) {
                done.accept(new Archived(Position.START, List.of()));
                return;
            }
            group.archiveReads++;
            Position previous = from == 0 ? diskBase : diskEntries.get(from - 1).position();
            done.accept(new Archived(
                    previous, List.copyOf(diskEntries.subList(from, Math.min(from + 3, diskEntries.size())))));
        });
    }

    @Override
    public long nowNanos() {
        return group.now;
    }

    @Override
    public RandomGenerator random() {
        return group.random;
    }

    @Override
    public void send(Member to, Message message) {
        group.send(id, to, message);
    }

    @Override
    public Flow flow() {
        return group.flow;
    }

    @Override
    public long tailNanos(Member member) {
        return group.tails.getOrDefault(member, 0L);
    }

    @Override
    public boolean isBusy(Member member) {
        return group.busy.contains(member);
    }

    @Override
    public String rackOf(Member member) {
        return "rack-" + member.id() % group.racks;
    }

    @Override
    public String toString() {
        RaftLog log = raft.log();
        return "%n%s %s last %s commit %d copying %b %s"
                .formatted(id, raft.ballot(), log.last(), log.commitIndex(), raft.needsCopy(), log.configuration());
    }

    private void later(long delay, Runnable action) {
        int during = boot;
        group.after(delay, () -> {
            if (during == boot) {
                step(action);
            }
        });
    }
}
