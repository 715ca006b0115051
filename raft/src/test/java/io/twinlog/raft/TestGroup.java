package io.twinlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A group on a simulated network and clock, which checks Raft's safety properties after every step. */
final class TestGroup {
    static final long MS = 1_000_000;

    private record Event(long at, long order, Runnable action) {}

    record Link(Member from, Member to) {}

    final Tuning tuning;
    final SplittableRandom random;
    final List<TestMember> members = new ArrayList<>();
    final List<Entry> committed = new ArrayList<>();
    final List<Message> sent = new ArrayList<>();
    final Map<Link, Long> entryBytes = new HashMap<>();

    /** By member, the bytes a millisecond that its link takes in. The others have no limit. */
    final Map<Member, Long> intakes = new HashMap<>();
    /** What the hosts say of each member's link. */
    final Map<Member, Long> tails = new HashMap<>();

    /** The same for what it sends. */
    final Map<Member, Long> outputs = new HashMap<>();

    long now;
    int copies;
    int archiveReads;
    int reads;
    /** How often a message is lost, repeated or long delayed, and a write is slow. */
    double mischief;

    Flow flow = Flow.DIRECT;

    int racks = 1;
    final Set<Member> busy = new HashSet<>();
    long hopNanos = MS / 5;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final Set<Link> cuts = new HashSet<>();
    private final Map<Long, Member> leaders = new HashMap<>();
    private final Map<Member, Long> intakeFreeAt = new HashMap<>();
    private final Map<Member, Long> outputFreeAt = new HashMap<>();
    private long order;

    TestGroup(long seed, int voters, int others) {
        this(seed, voters, others, new Tuning(100 * MS, 400 * MS, 10 * MS, MS, 200, 1000));
    }

    TestGroup(long seed, int voters, int others, Tuning tuning) {
        this.tuning = tuning;
        random = new SplittableRandom(seed);
        List<Member> ids = IntStream.range(0, voters + others)
                .mapToObj(i -> new Member("n" + i, i))
                .toList();
        for (Member id : ids) {
            members.add(new TestMember(this, id, Configuration.of(ids.subList(0, voters))));
        }
        members.forEach(TestMember::start);
    }

    void run(long nanos) {
        long end = now + nanos;
        while (!events.isEmpty() && events.peek().at() <= end) {
            Event event = events.remove();
            now = event.at();
            event.action().run();
        }
        now = end;
    }

    void after(long delay, Runnable action) {
        events.add(new Event(now + delay, order++, action));
    }

    Optional<TestMember> leader() {
        return members.stream()
                .filter(member -> member.running && member.raft.isEstablishedLeader())
                .max(Comparator.comparingLong(member -> member.raft.term()));
    }

    void propose(TestMember at) {
        at.step(() -> {
            if (at.raft.isLeader()) {
                at.raft.propose(ByteBuffer.wrap(new byte[] {(byte) random.nextInt(), (byte) random.nextInt()}));
            }
        });
    }

    void cut(TestMember from, TestMember to) {
        cuts.add(new Link(from.id, to.id));
    }

    void isolate(TestMember member) {
        for (TestMember other : members) {
            cut(member, other);
            cut(other, member);
        }
    }

    void heal() {
        cuts.clear();
    }

    long diskDelay() {
        return mischievous() ? random.nextLong(300 * MS) : MS;
    }

    void send(Member from, Member to, Message message) {
        sent.add(message);
        long bytes = Entry.sizeInBytes(entriesIn(message));
        entryBytes.merge(new Link(from, to), bytes, Long::sum);
        if (cuts.contains(new Link(from, to)) || mischievous()) {
            return;
        }
        TestMember receiver = members.get((int) to.id());
        long queued = queue(from, bytes, outputs, outputFreeAt) + queue(to, bytes, intakes, intakeFreeAt);
        do {
            long delay = queued + (mischievous() ? random.nextLong(1000 * MS) : hopNanos);
            after(delay, () -> receiver.step(() -> receiver.raft.receive(from, message)));
        } while (mischievous());
    }

    private static List<Entry> entriesIn(Message message) {
        return switch (message) {
            case Message.Append append -> append.entries();
            case Message.Relayed relayed -> relayed.entries();
            default -> List.of();
        };
    }

    private long queue(Member member, long bytes, Map<Member, Long> rates, Map<Member, Long> freeAt) {
        Long rate = rates.get(member);
        if (rate == null) {
            return 0;
        }
        freeAt.put(member, Math.max(now, freeAt.getOrDefault(member, 0L)) + bytes * MS / rate);
        return freeAt.get(member) - now;
    }

    void check(TestMember member) {
        RaftLog log = member.raft.log();
        if (member.raft.isLeader()) {
            Member earlier = leaders.putIfAbsent(member.raft.term(), member.id);
            if (earlier != null && !earlier.equals(member.id)) {
                throw new AssertionError("two leaders in term " + member.raft.term());
            }
        }
        for (; member.applied < log.commitIndex(); member.applied++) {
            Entry entry = log.entry(member.applied + 1);
            if (entry.index() > committed.size()) {
                committed.add(entry);
            }
            assertThat(entry).isSameAs(committed.get((int) member.applied));
            if (entry.index() == committed.size() && entry.index() == log.lastIndex() && member.raft.isLeader()) {
                assertThat(log.configuration()
                                .hasQuorum(
                                        voter -> members.get((int) voter.id()).holdsDurably(entry.position())))
                        .as("a committed entry is on a majority of disks")
                        .isTrue();
            }
        }
    }

    private boolean mischievous() {
        return mischief > 0 && random.nextDouble() < mischief;
    }
}
