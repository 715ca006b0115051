package io.twinlog.cluster.disklog;

import io.twinlog.cluster.DiskMachine;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.cluster.messages.Lineage.Mark;
import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.cluster.messages.UnreadableEntryException;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Entry;
import io.twinlog.raft.Position;
import io.twinlog.raft.RaftLog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Applies committed entries of the disk log: the engine's to its machine, and the cluster's own to the configuration. */
public final class DiskTables {
    static final byte[] APPLIED = {StoreKeys.CLUSTER, 'a'};
    static final byte[] HEADER = {StoreKeys.CLUSTER, 'h'};
    /** As {@link LogKeys#CONDEMNED}. */
    static final byte[] CONDEMNED = {StoreKeys.CLUSTER, 'd'};

    private static final Logger LOG = NodeLog.of(DiskTables.class);
    private static final byte[] DISPUTES = StoreKeys.disputes();
    private static final int ENGINE_COMMAND = 0;
    /** The next configuration. It is void unless it follows the very revision that its proposer saw. */
    private static final int AMENDMENT = 1;

    /** The first configuration of an {@link Era}, whose revision jumps. It belongs to feature level 4. */
    private static final int ERA = 2;

    private static final int KEPT_ERA_ENDS = 32;
    private static final int KEPT_FORMER_SEATS = 256;

    /**
     * The cluster layer's state as of the applied entry.
     *
     * @param eraEnds the last entry before each era
     * @param marks of its {@link Lineage}, from feature level 4
     * @param seating of its lineage too, as {@code seatings} are
     * @param formerSeats the latest that have left
     */
    public record Header(
            long clusterId,
            Configuration configuration,
            ClusterConfig config,
            List<Position> eraEnds,
            List<Mark> marks,
            Mark seating,
            List<Mark> seatings,
            List<String> formerSeats) {
        Header with(Configuration voters, ClusterConfig next) {
            return new Header(clusterId, voters, next, eraEnds, marks, seating, seatings, formerSeatsAfter(next));
        }

        private List<String> formerSeatsAfter(ClusterConfig next) {
            return Stream.concat(
                            config.allSeats().stream()
                                    .filter(seat -> !next.allSeats().contains(seat)),
                            formerSeats.stream())
                    .distinct()
                    .limit(KEPT_FORMER_SEATS)
                    .toList();
        }

        /** Its lineage, for tables that have applied this entry. */
        Lineage lineage(Position applied) {
            return new Lineage(
                    Era.of(applied.term()),
                    marks.isEmpty() ? List.of(new Mark(applied.index(), 0)) : marks,
                    applied.index(),
                    seating,
                    seatings);
        }

        byte[] encode() {
            ByteSink out = new ByteSink().writeLong(clusterId);
            RaftCodec.write(configuration, out);
            config.write(out);
            if (!eraEnds.isEmpty() || !marks.isEmpty()) {
                out.writeList(eraEnds, RaftCodec::write).writeList(marks, Mark::write);
                seating.write(out);
                out.writeList(seatings, Mark::write).writeList(formerSeats, (seat, to) -> to.writeString(seat));
            }
            return out.toByteArray();
        }

        static Header read(ByteSource in) {
            return new Header(
                    in.readLong(),
                    RaftCodec.readConfiguration(in),
                    ClusterConfig.read(in),
                    in.hasRemaining() ? in.readList(RaftCodec::readPosition) : List.of(),
                    in.hasRemaining() ? in.readList(Mark::read) : List.of(),
                    in.hasRemaining() ? Mark.read(in) : Mark.NONE,
                    in.hasRemaining() ? in.readList(Mark::read) : List.of(),
                    in.hasRemaining() ? in.readList(ByteSource::readString) : List.of());
        }
    }

    private final ClusterContext context;
    private final DiskMachine machine;
    /** When each unfinished write began. */
    private final ArrayDeque<Long> writesBegunAt = new ArrayDeque<>();

    private Header header;
    private @Nullable Header storedHeader;
    private LogMark applied;
    private long writtenBytes;
    private long lastDrop;
    private boolean closed;

    DiskTables(ClusterContext context, DiskMachine machine, DiskImage image, Header header) {
        this.context = context;
        this.machine = machine;
        this.header = header;
        this.storedHeader = image.header();
        this.applied = image.applied();
        this.writtenBytes = applied.bytes();
        context.noteFormerSeats(header.formerSeats());
        machine.load(image.engineState());
        machine.written(applied.index());
    }

    public static byte[] engineCommand(byte[] command) {
        return new ByteSink(1).writeByte(ENGINE_COMMAND).toByteArrayWith(command);
    }

    public static byte[] amendment(ClusterConfig next) {
        return configEntry(AMENDMENT, next);
    }

    public static byte[] firstConfigOfEra(ClusterConfig next) {
        return configEntry(ERA, next);
    }

    private static byte[] configEntry(int kind, ClusterConfig next) {
        ByteSink out = new ByteSink().writeByte(kind);
        next.write(out);
        return out.toByteArray();
    }

    /** In the disk log, each payload is a whole array. */
    private static byte @Nullable [] payloadOf(Entry entry) {
        return entry.payload() == null ? null : entry.payload().array();
    }

    static boolean isEngineCommand(Entry entry) {
        byte[] payload = payloadOf(entry);
        return payload != null && payload[0] == ENGINE_COMMAND;
    }

    /** The configurations that these entries propose. */
    static List<ClusterConfig> amendmentsIn(List<Entry> entries) {
        return entries.stream()
                .map(DiskTables::payloadOf)
                .filter(payload -> payload != null && isAmendment(payload))
                .map(DiskTables::readAmendment)
                .toList();
    }

    /** The last entry before each era of a log, given those that the tables have recorded. */
    static List<Position> eraEnds(List<Position> recorded, long applied, RaftLog log) {
        List<Position> ends = recorded;
        long lastEra = Era.of(log.last().term());
        for (long index = applied; Era.of(log.positionAt(index).term()) < lastEra; index++) {
            ends = withEnd(ends, log.positionAt(index), log.positionAt(index + 1));
        }
        return ends;
    }

    private static List<Position> withEnd(List<Position> ends, Position previous, Position next) {
        return Era.of(next.term()) == Era.of(previous.term())
                ? ends
                : Stream.concat(ends.stream().skip(ends.size() / KEPT_ERA_ENDS), Stream.of(previous))
                        .toList();
    }

    /** The lineage of all that a log has committed, given that of a beginning of it. */
    static Lineage lineage(Lineage known, RaftLog log) {
        Lineage found = known;
        for (long index = known.through() + 1; index <= log.commitIndex(); index++) {
            found = marked(found, log.entry(index));
        }
        return new Lineage(
                Era.of(log.last().term()), found.marks(), log.commitIndex(), found.seating(), found.seatings());
    }

    private static Lineage marked(Lineage before, Entry entry) {
        byte[] payload = payloadOf(entry);
        if (payload == null || !isAmendment(payload)) {
            return before;
        }
        Mark mark = new Mark(entry.index(), Arrays.hashCode(payload));
        return before.followedBy(mark, readAmendment(payload).changing());
    }

    private static boolean isAmendment(byte[] payload) {
        return payload[0] == AMENDMENT || payload[0] == ERA;
    }

    private static ClusterConfig readAmendment(byte[] payload) {
        return ClusterConfig.read(new ByteSource(payload, 1, payload.length - 1));
    }

    List<byte[]> rowsWrittenBy(Entry entry) {
        return engineCommandOf(entry).map(machine::rowsWrittenBy).orElse(List.of());
    }

    static Optional<byte[]> engineCommandOf(Entry entry) {
        return Optional.ofNullable(payloadOf(entry))
                .filter(_ -> isEngineCommand(entry))
                .map(payload -> Arrays.copyOfRange(payload, 1, payload.length));
    }

    LogMark applied() {
        return applied;
    }

    /** See {@link DiskMachine#lowestEpoch}. */
    public long lowestEpoch() {
        return machine.lowestEpoch(header.clusterId());
    }

    public boolean hasUnsettledCommits() {
        return machine.hasUnsettledCommits();
    }

    public long sharedId() {
        return machine.sharedId(header.clusterId());
    }

    public Header header() {
        return header;
    }

    /** Whether the table store is so far behind that nothing more should be applied or acknowledged. */
    boolean congested() {
        return applied.bytes() - writtenBytes > 4L * context.settings.sizes().inFlightBytes();
    }

    long waitedForWriteNanos() {
        return writesBegunAt.isEmpty() ? 0 : context.now() - writesBegunAt.getFirst();
    }

    /** Applies at least the first of the entries. It stops before any later one that must begin a batch of its own. */
    void apply(List<Entry> entries, boolean flush, Consumer<LogMark> written) {
        WriteBatch effects = new WriteBatch();
        for (Entry entry : entries) {
            if (entry.index() > entries.getFirst().index() && beginsBatch(payloadOf(entry))) {
                break;
            }
            List<Position> ends = withEnd(header.eraEnds(), applied.position(), entry.position());
            boolean marking = !header.marks().isEmpty() || context.levels.current() >= FeatureLevel.RELEASE_0_5;
            Lineage lineage = marking ? marked(header.lineage(applied.position()), entry) : Lineage.UNKNOWN;
            header = new Header(
                    header.clusterId(),
                    header.configuration(),
                    header.config(),
                    ends,
                    lineage.marks(),
                    lineage.seating(),
                    lineage.seatings(),
                    header.formerSeats());
            applied = new LogMark(entry.position(), applied.bytes() + entry.sizeInBytes());
            try {
                apply(entry, effects);
            } catch (MalformedException malformed) {
                throw new UnreadableEntryException("disk", entry.index(), malformed);
            }
        }
        for (WriteBatch.Change change : effects.changes()) {
            if (change instanceof WriteBatch.DeleteRange range && range.from()[0] == StoreKeys.ROWS) {
                lastDrop = applied.index();
            }
        }
        write(effects, flush, written);
    }

    /** An entry by which the last table or index was dropped, or zero if none was since the start. */
    long lastDrop() {
        return lastDrop;
    }

    void flush(Consumer<LogMark> written) {
        write(new WriteBatch(), true, written);
    }

    private void write(WriteBatch effects, boolean flush, Consumer<LogMark> written) {
        if (!header.equals(storedHeader)) {
            storedHeader = header;
            effects.put(HEADER, header.encode());
        }
        LogMark upTo = applied;
        writesBegunAt.addLast(context.now());
        // The command that recovers from this disk looks for disputes in the tables alone.
        boolean disputed = effects.changes().stream().anyMatch(change -> switch (change) {
            case WriteBatch.Put put -> Arrays.equals(put.key(), DISPUTES);
            case WriteBatch.Delete delete -> Arrays.equals(delete.key(), DISPUTES);
            case WriteBatch.DeleteRange _ -> false;
        });
        context.ports.tableStore().write(effects.put(APPLIED, upTo.encode()), flush || disputed, () -> {
            if (!closed) {
                writesBegunAt.removeFirst();
                writtenBytes = upTo.bytes();
                machine.written(upTo.index());
                written.accept(upTo);
            }
        });
    }

    void close() {
        if (!closed) {
            closed = true;
            machine.unload();
        }
    }

    private boolean beginsBatch(byte @Nullable [] payload) {
        return payload != null && payload.length > 1 && payload[0] == ENGINE_COMMAND && machine.beginsBatch(payload[1]);
    }

    private void apply(Entry entry, WriteBatch effects) {
        byte[] payload = payloadOf(entry);
        if (entry.configuration() != null) {
            header = header.with(entry.configuration(), header.config());
        } else if (payload != null && payload[0] == ENGINE_COMMAND) {
            machine.apply(entry.index(), Arrays.copyOfRange(payload, 1, payload.length), effects);
        } else if (payload != null && isAmendment(payload)) {
            amend(entry.index(), readAmendment(payload), payload[0] == ERA, effects);
        } else if (payload != null) {
            throw new MalformedException("the disk log has an entry of kind " + payload[0]);
        }
    }

    private void amend(long index, ClusterConfig next, boolean beginsEra, WriteBatch effects) {
        ClusterConfig before = header.config();
        if (beginsEra ? next.revision() <= before.revision() : next.revision() != before.revision() + 1) {
            LOG.debug("Skipped an amendment of an older roster");
            return;
        }
        header = header.with(header.configuration(), next);
        context.learn(next);
        context.requestReview();
        if (next.epoch().number() != before.epoch().number()) {
            machine.reset(index, next.epoch().number(), effects);
        }
        if (beginsEra) {
            machine.beginEra(index, next.epoch().number(), effects);
        }
    }
}
