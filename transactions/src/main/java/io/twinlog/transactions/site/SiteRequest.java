package io.twinlog.transactions.site;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.LostCopies;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.SiteRecord;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The content of a {@link Command.Site}. The result is a {@link SiteView}, unless a request says otherwise. */
public sealed interface SiteRequest {
    int LOOK = 0;
    int READ_SCHEMA = 1;
    int READ_ROWS = 2;
    int PAIR = 3;
    int ENLIST = 4;
    int FOLLOW = 5;
    int FENCE = 6;
    int PROMOTE = 7;
    int UNPAIR = 8;
    int ASK_STANDBY = 9;
    int ANSWER = 10;
    int READ_HOLDERS = 11;
    int FORGET_HOLDERS = 12;
    int READ_LOST = 13;
    int TRIM_TRAIL = 14;

    record Look() implements SiteRequest {}

    /** The result is the whole schema, with what clients are not shown. */
    record ReadSchema() implements SiteRequest {}

    /** The result is {@link CopiedRows}, from this key of the store on. */
    record ReadRows(byte[] cursor) implements SiteRequest {}

    /** Tells a primary which site is its standby. */
    record Pair(long standbyId, long standbyEpoch) implements SiteRequest {}

    /** Drops every table, and makes the site a standby. */
    record Enlist(long primaryId, long primaryEpoch, long sharedId, Proviso proviso) implements SiteRequest {}

    /**
     * What an {@link Enlist} rests on, which its commit checks. Release 0.8 neither sends nor reads it.
     *
     * @param mayHaveTables whether the operator has given those up
     * @param mayBeWhole false for a link, which may begin a first copy again, but not after another has finished it
     * @param seats the addresses at which nodes may hold credentials, or none to leave that unchecked
     * @param lastShared its own commits after this version are lost with the tables. Null if that is not known
     * @param lost what it has copied of commits that the primary no longer has
     */
    record Proviso(
            boolean mayHaveTables,
            boolean mayBeWhole,
            List<String> seats,
            @Nullable Version lastShared,
            LostCopies lost) {
        public static final Proviso NONE = new Proviso(true, true, List.of(), null, LostCopies.NONE);
        public static final Proviso STILL_COPYING = new Proviso(true, false, List.of(), null, LostCopies.NONE);

        /** The store's own tables begin with an underscore. The record of holders goes with them, and no revocation would wait for those. */
        public void check(Schema schema, List<Holder> holders) {
            List<String> names = schema.tables().stream()
                    .map(Table::name)
                    .filter(name -> !name.startsWith("_"))
                    .toList();
            List<Holder> others = holders.stream()
                    .filter(node -> !seats.contains(node.address()))
                    .toList();
            if (!mayHaveTables && !names.isEmpty()) {
                throw ErrorCode.BAD_REQUEST.failure("this site has tables, such as " + names.getFirst()
                        + ", and would lose them all. Give --discard");
            } else if (!others.isEmpty()) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "this site has read replicas or former seats: " + others
                                + ". Stop them until it is the standby. If they no longer run, say so with 'twinlog credentials forget NODE'");
            }
        }

        private void write(ByteSink out) {
            out.writeBoolean(mayHaveTables).writeBoolean(mayBeWhole);
            out.writeList(seats, (seat, to) -> to.writeString(seat)).writeBoolean(lastShared != null);
            if (lastShared != null) {
                lastShared.write(out);
            }
            lost.write(out);
        }

        private static Proviso read(ByteSource in) {
            return in.hasRemaining()
                    ? new Proviso(
                            in.readBoolean(),
                            in.readBoolean(),
                            in.readList(ByteSource::readString),
                            in.readBoolean() ? Version.read(in) : null,
                            LostCopies.read(in))
                    : NONE;
        }
    }

    /**
     * Repeats some of the primary's work on a standby, unless its record has changed since the one that this follows.
     *
     * @param rows later ones replace earlier ones
     * @param change it follows the rows
     */
    record Follow(SiteRecord next, List<TableRows> rows, SchemaChange.@Nullable Edit change, List<AuditNote> notes)
            implements SiteRequest {
        public Follow(SiteRecord next) {
            this(next, List.of(), null, List.of());
        }
    }

    record Fence() implements SiteRequest {}

    /**
     * @param isForced the operator's word that the other site is stopped or fenced
     * @param epochAbove one that the other site has had, or zero
     * @param givenMillis by this site's wall clock. It names the order through its repeats. A fenced site can be forced back, so
     *     news of its fence from before the order counts for nothing
     */
    record Promote(boolean isForced, long epochAbove, long givenMillis) implements SiteRequest {}

    /** The operator's word to a primary that the other site no longer runs. */
    record Unpair() implements SiteRequest {}

    /** Asks the link whether the other site obeys the credentials as they are now. It writes nothing if there is no other site. */
    record AskStandby() implements SiteRequest {}

    /**
     * A link sends it only after it has found the other site still a standby, in this epoch. So it also ends the wait after a reset.
     *
     * @param silentNodes empty if every node of the other site does
     */
    record Answer(long question, String silentNodes) implements SiteRequest {}

    /** The result is a list of {@link Holder}. A standby serves no ordinary read that is sure to be current. */
    record ReadHolders() implements SiteRequest {}

    record ForgetHolders(List<Holder> holders) implements SiteRequest {}

    /** Asks a primary about a standby that has its commits through this version. The result is {@link LostCopies}. */
    record ReadLost(Version copiedThrough) implements SiteRequest {}

    /**
     * Deletes the oldest notes of this site's own audit trail, whatever its role. The result is the version through which it got, or
     * zero once none is left.
     *
     * @param goesOn whether an earlier request of the same order has deleted some
     */
    record TrimTrail(Version through, boolean goesOn) implements SiteRequest {
        public static final String ACTION = "trim audit trail";
    }

    /** It reads no further than the kind, so it is safe for any caller's bytes. */
    static boolean isTrim(byte[] encoded) {
        return encoded.length > 0 && encoded[0] == TRIM_TRAIL;
    }

    /** A link's step is no order. It fails whenever an order comes first, as at any switch. */
    static boolean isOfALink(byte[] encoded) {
        return encoded.length > 0 && encoded[0] == FOLLOW;
    }

    default boolean needsLevel8() {
        return this instanceof ReadLost || this instanceof TrimTrail;
    }

    static Failure levelTooLow() {
        return ErrorCode.BAD_REQUEST.failure("this needs feature level 8. Finish the upgrade");
    }

    default boolean writes() {
        return !(this instanceof Look
                || this instanceof ReadSchema
                || this instanceof ReadRows
                || this instanceof ReadHolders
                || this instanceof ReadLost);
    }

    default AuditWords words() {
        return switch (this) {
            case Look _, ReadSchema _, ReadRows _, ReadHolders _, ReadLost _ -> new AuditWords("read site", "");
            case TrimTrail trim -> new AuditWords(TrimTrail.ACTION, "through version " + trim.through);
            case Pair pair -> new AuditWords("add standby", "%016x".formatted(pair.standbyId));
            case Enlist enlist -> new AuditWords("start standby", "of %016x".formatted(enlist.primaryId));
            case Follow _ -> new AuditWords("follow primary", "");
            case Fence _ -> new AuditWords("fence site", "");
            case Promote promote -> new AuditWords("promote site", promote.isForced ? "forced" : "");
            case Unpair _ -> new AuditWords("forget standby", "");
            case AskStandby _, Answer _ -> new AuditWords("await standby", "");
            case ForgetHolders forget ->
                new AuditWords(
                        "forget node", forget.holders.stream().map(Holder::name).collect(Collectors.joining(", ")));
        };
    }

    default byte[] encode() {
        ByteSink out = new ByteSink();
        switch (this) {
            case Look _ -> out.writeByte(LOOK);
            case ReadSchema _ -> out.writeByte(READ_SCHEMA);
            case ReadRows read -> out.writeByte(READ_ROWS).writeBytes(read.cursor);
            case Pair pair -> out.writeByte(PAIR).writeLong(pair.standbyId).writeVarLong(pair.standbyEpoch);
            case Enlist enlist ->
                enlist.proviso.write(out.writeByte(ENLIST)
                        .writeLong(enlist.primaryId)
                        .writeVarLong(enlist.primaryEpoch)
                        .writeLong(enlist.sharedId));
            case Follow follow -> {
                out.writeByte(FOLLOW).writeBytes(follow.next.encode()).writeList(follow.rows, TableRows::write);
                SchemaChange.write(follow.change, out);
                out.writeList(follow.notes, AuditNote::write);
            }
            case Fence _ -> out.writeByte(FENCE);
            case Promote promote ->
                out.writeByte(PROMOTE)
                        .writeBoolean(promote.isForced)
                        .writeVarLong(promote.epochAbove)
                        .writeLong(promote.givenMillis);
            case Unpair _ -> out.writeByte(UNPAIR);
            case AskStandby _ -> out.writeByte(ASK_STANDBY);
            case Answer answer ->
                out.writeByte(ANSWER).writeVarLong(answer.question).writeString(answer.silentNodes);
            case ReadHolders _ -> out.writeByte(READ_HOLDERS);
            case ForgetHolders forget -> out.writeByte(FORGET_HOLDERS).writeList(forget.holders, Holder::write);
            case ReadLost read -> read.copiedThrough.write(out.writeByte(READ_LOST));
            case TrimTrail trim -> trim.through.write(out.writeByte(TRIM_TRAIL).writeBoolean(trim.goesOn));
        }
        return out.toByteArray();
    }

    static SiteRequest decode(byte[] encoded) {
        ByteSource in = new ByteSource(encoded);
        int kind = in.readByte();
        return switch (kind) {
            case LOOK -> new Look();
            case READ_SCHEMA -> new ReadSchema();
            case READ_ROWS -> new ReadRows(in.readBytes());
            case PAIR -> new Pair(in.readLong(), in.readVarLong());
            case ENLIST -> new Enlist(in.readLong(), in.readVarLong(), in.readLong(), Proviso.read(in));
            case FOLLOW ->
                new Follow(
                        SiteRecord.decode(in.readBytes()),
                        in.readList(TableRows::read),
                        SchemaChange.read(in) instanceof SchemaChange.Edit edit ? edit : null,
                        in.readList(AuditNote::read));
            case FENCE -> new Fence();
            case PROMOTE -> new Promote(in.readBoolean(), in.readVarLong(), in.readLong());
            case UNPAIR -> new Unpair();
            case ASK_STANDBY -> new AskStandby();
            case ANSWER -> new Answer(in.readVarLong(), in.readString());
            case READ_HOLDERS -> new ReadHolders();
            case FORGET_HOLDERS -> new ForgetHolders(in.readList(Holder::read));
            case READ_LOST -> new ReadLost(Version.read(in));
            case TRIM_TRAIL -> {
                boolean goesOn = in.readBoolean();
                yield new TrimTrail(Version.read(in), goesOn);
            }
            default -> throw new MalformedException("no request to a site has the kind " + kind);
        };
    }
}
