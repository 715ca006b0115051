package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.DeleteCause;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Writes and reads one reply. A frame holds as many as {@link #read} finds before its end. */
public final class ReplyCodec {
    private static final int WELCOME = 1;
    private static final int REJECTED = 2;
    private static final int REJECTED_BY_SITE = 48;
    private static final int ATTACHED = 3;
    private static final int ATTACHED_AFTER_FORCE = 47;
    private static final int DETACHED = 4;
    private static final int SCHEMA_CHANGED = 5;
    private static final int DONE = 6;
    private static final int FAILED = 7;
    private static final int PONG = 8;
    private static final int CHANGES = 9;
    private static final int WATCH_ENDED = 10;
    private static final int CHANGES_WITH_CAUSES = 11;
    private static final int CLOCK = 12;
    private static final int SCHEMA_EDITED = 13;
    private static final int UNPREPARED = 14;
    private static final int WATCHED_TABLE = 15;
    private static final int ANSWER_TABLES = 16;
    private static final int SHARED_CHANGES = 17;
    private static final int WATCH_PROGRESS = 18;
    private static final int CREDIT = 19;
    private static final int CLIENT_COUNT = 20;
    private static final int OUTGROWN = 21;
    private static final int WELCOME_WITH_ADDRESS = 24;
    private static final int DONE_WITH_COUNTERPART = 25;
    private static final int WELCOME_WITH_SITE = 30;
    private static final int DISK_CREDIT = 26;
    private static final int PROBATION = 27;
    /** Stands before a reply to watches, with the last disk commit that was published by that reply's version. */
    private static final int CURSOR = 40;

    /** Stands before a change that has a time, in place of its position. No change has this one. */
    private static final long TIMED_CHANGE = 0;

    private static final ErrorCode[] CODES = ErrorCode.values();
    private static final DeleteCause[] CAUSES = DeleteCause.values();

    private ReplyCodec() {}

    public static void write(Reply reply, ByteSink out) {
        if (reply instanceof Reply.Done done) {
            writeDone(done.sequence(), done.epoch(), done.position(), done.counterpart(), out)
                    .writeBytes(done.result());
        } else if (reply instanceof Reply.Failed failed) {
            out.writeByte(FAILED).writeVarLong(failed.sequence()).writeVarLong(failed.epoch());
            out.writeByte(failed.code().ordinal()).writeString(failed.message());
        } else if (reply instanceof Reply.Advance advance && advance.through().counterpart() != 0) {
            write(
                    advance.withDiskIndex(0),
                    out.writeByte(CURSOR).writeVarLong(advance.through().counterpart()));
        } else if (reply instanceof Reply.Changes changes) {
            writeChanges(changes, out);
        } else if (reply instanceof Reply.SharedChanges shared) {
            writeSequences(shared.sequences(), out.writeByte(SHARED_CHANGES));
            shared.through().write(out.writeVarLong(shared.tableId()).writeBytes(shared.changes()));
        } else if (reply instanceof Reply.WatchProgress progress) {
            progress.through().write(out.writeByte(WATCH_PROGRESS));
            writeSequences(progress.lagging(), out);
        } else if (reply instanceof Reply.Pong pong) {
            out.writeByte(PONG).writeVarLong(pong.epoch()).writeVarLong(pong.diskPosition());
        } else if (reply instanceof Reply.Clock clock) {
            out.writeByte(CLOCK).writeVarLong(clock.nodeMicros());
        } else if (reply instanceof Reply.Credit credit) {
            out.writeByte(CREDIT).writeVarLong(credit.calls());
        } else if (reply instanceof Reply.DiskCredit credit) {
            out.writeByte(DISK_CREDIT).writeVarLong(credit.through()).writeVarLong(credit.bytes());
        } else if (reply instanceof Reply.ClientCount count) {
            out.writeByte(CLIENT_COUNT).writeVarLong(count.clients());
        } else if (reply instanceof Reply.Probation probation) {
            out.writeByte(PROBATION).writeBoolean(probation.lasts());
        } else if (reply instanceof Reply.Outgrown outgrown) {
            out.writeByte(OUTGROWN).writeVarLong(outgrown.sequence()).writeVarLong(outgrown.resultBytes());
        } else if (reply instanceof Reply.Welcome welcome) {
            Reply.Welcome.Site site = welcome.site();
            out.writeByte(
                    site != null ? WELCOME_WITH_SITE : welcome.address().isEmpty() ? WELCOME : WELCOME_WITH_ADDRESS);
            out.writeVarLong(welcome.version()).writeLong(welcome.clusterId());
            out.writeString(welcome.node()).writeList(welcome.seatAddresses(), (seat, to) -> to.writeString(seat));
            if (site != null) {
                out.writeString(welcome.address())
                        .writeLong(site.id())
                        .writeVarLong(site.epoch())
                        .writeBoolean(site.isBlank());
            } else if (!welcome.address().isEmpty()) {
                out.writeString(welcome.address());
            }
        } else if (reply instanceof Reply.Rejected rejected) {
            out.writeByte(rejected.siteId() == 0 ? REJECTED : REJECTED_BY_SITE);
            out.writeByte(rejected.code().ordinal()).writeString(rejected.message());
            if (rejected.siteId() != 0) {
                out.writeLong(rejected.siteId()).writeLong(rejected.primaryOf());
            }
        } else if (reply instanceof Reply.Attached attached) {
            out.writeByte(attached.forcedEpoch() == 0 ? ATTACHED : ATTACHED_AFTER_FORCE);
            out.writeVarLong(attached.attempt()).writeVarLong(attached.registration());
            attached.session().write(out);
            out.writeVarLong(attached.diskPosition());
            if (attached.forcedEpoch() != 0) {
                out.writeVarLong(attached.forcedEpoch());
            }
        } else if (reply instanceof Reply.Detached detached) {
            out.writeByte(DETACHED).writeVarLong(detached.epoch());
            out.writeString(detached.leaderAddress()).writeString(detached.reason());
        } else if (reply instanceof Reply.SchemaChanged changed) {
            changed.schema().write(out.writeByte(SCHEMA_CHANGED));
        } else if (reply instanceof Reply.SchemaEdited edited) {
            edited.edit().write(out.writeByte(SCHEMA_EDITED));
        } else if (reply instanceof Reply.WatchedTable watched) {
            watched.table().write(out.writeByte(WATCHED_TABLE).writeVarLong(watched.sequence()));
        } else if (reply instanceof Reply.AnswerTables answer) {
            answer.tables().write(out.writeByte(ANSWER_TABLES).writeVarLong(answer.sequence()));
        } else if (reply instanceof Reply.Unprepared unprepared) {
            out.writeByte(UNPREPARED).writeVarLong(unprepared.id());
        } else {
            Reply.WatchEnded ended = (Reply.WatchEnded) reply;
            out.writeByte(WATCH_ENDED).writeVarLong(ended.sequence());
            ended.version().write(out.writeByte(ended.why().ordinal()));
        }
    }

    /** Writes all of a {@link Reply.Done} but its result. */
    static ByteSink writeDone(long sequence, long epoch, long position, long counterpart, ByteSink out) {
        out.writeByte(counterpart == 0 ? DONE : DONE_WITH_COUNTERPART);
        out.writeVarLong(sequence).writeVarLong(epoch).writeVarLong(position);
        return counterpart == 0 ? out : out.writeVarLong(counterpart);
    }

    /** Keeps none of the source's array. */
    public static Reply read(ByteSource in) {
        int tag = in.readByte();
        if (tag != CURSOR) {
            return read(tag, in);
        }
        long diskIndex = in.readVarLong();
        if (read(in.readByte(), in) instanceof Reply.Advance advance) {
            return advance.withDiskIndex(diskIndex);
        }
        throw new MalformedException("a cursor stands before a reply that is for no watch");
    }

    private static Reply read(int tag, ByteSource in) {
        return switch (tag) {
            case DONE -> new Reply.Done(in.readVarLong(), in.readVarLong(), in.readVarLong(), in.readBytes());
            case DONE_WITH_COUNTERPART ->
                new Reply.Done(in.readVarLong(), in.readVarLong(), in.readVarLong(), in.readVarLong(), in.readBytes());
            case FAILED -> new Reply.Failed(in.readVarLong(), in.readVarLong(), in.readEnum(CODES), in.readString());
            case CHANGES -> readChanges(in, false);
            case CHANGES_WITH_CAUSES -> readChanges(in, true);
            case SHARED_CHANGES ->
                new Reply.SharedChanges(
                        in.readList(ByteSource::readVarLong), in.readVarInt(), in.readBytes(), Version.read(in));
            case WATCH_PROGRESS -> new Reply.WatchProgress(Version.read(in), in.readList(ByteSource::readVarLong));
            case PONG -> new Reply.Pong(in.readVarLong(), in.readVarLong());
            case CLOCK -> new Reply.Clock(in.readVarLong());
            case CREDIT -> new Reply.Credit(in.readVarLong());
            case DISK_CREDIT -> new Reply.DiskCredit(in.readVarLong(), in.readVarLong());
            case OUTGROWN -> new Reply.Outgrown(in.readVarLong(), in.readVarInt());
            case PROBATION -> new Reply.Probation(in.readBoolean());
            case CLIENT_COUNT -> new Reply.ClientCount(in.readVarInt());
            case WELCOME, WELCOME_WITH_ADDRESS, WELCOME_WITH_SITE ->
                new Reply.Welcome(
                        in.readVarInt(),
                        in.readLong(),
                        in.readString(),
                        in.readList(ByteSource::readString),
                        tag == WELCOME ? "" : in.readString(),
                        tag == WELCOME_WITH_SITE
                                ? new Reply.Welcome.Site(in.readLong(), in.readVarLong(), in.readBoolean())
                                : null);
            case REJECTED -> new Reply.Rejected(in.readEnum(CODES), in.readString());
            case REJECTED_BY_SITE ->
                new Reply.Rejected(in.readEnum(CODES), in.readString(), in.readLong(), in.readLong());
            case ATTACHED, ATTACHED_AFTER_FORCE ->
                new Reply.Attached(
                        in.readVarLong(),
                        in.readVarLong(),
                        Version.read(in),
                        in.readVarLong(),
                        tag == ATTACHED ? 0 : in.readVarLong());
            case DETACHED -> new Reply.Detached(in.readVarLong(), in.readString(), in.readString());
            case SCHEMA_CHANGED -> new Reply.SchemaChanged(readTables(in, Schema::read));
            case WATCHED_TABLE -> new Reply.WatchedTable(in.readVarLong(), readTables(in, Table::read));
            case ANSWER_TABLES -> new Reply.AnswerTables(in.readVarLong(), readTables(in, Schema::read));
            case UNPREPARED -> new Reply.Unprepared(in.readVarInt());
            case SCHEMA_EDITED -> new Reply.SchemaEdited(readTables(in, SchemaEdit::read));
            case WATCH_ENDED ->
                new Reply.WatchEnded(in.readVarLong(), in.readEnum(Reply.WatchEnd.values()), Version.read(in));
            default -> throw new MalformedException("no reply has the tag " + tag);
        };
    }

    private static <T> T readTables(ByteSource in, Function<ByteSource, T> reader) {
        try {
            return reader.apply(in);
        } catch (Failure failure) {
            throw new MalformedException("a schema contradicts itself: " + failure.getMessage());
        }
    }

    /** For {@link Reply.SharedChanges}. */
    public static byte[] encodeChanges(List<Reply.Change> changes) {
        return writeChanges(changes, new ByteSink()).toByteArray();
    }

    static ByteSink writeChanges(List<Reply.Change> changes, ByteSink out) {
        return out.writeList(changes, (change, to) -> writeChange(change, true, to));
    }

    public static List<Reply.Change> decodeChanges(byte[] encoded) {
        return readChanges(new ByteSource(encoded));
    }

    static List<Reply.Change> readChanges(ByteSource in) {
        return in.readList(from -> readChange(from, true));
    }

    private static void writeSequences(List<Long> sequences, ByteSink out) {
        out.writeList(sequences, (sequence, to) -> to.writeVarLong(sequence));
    }

    private static void writeChanges(Reply.Changes batch, ByteSink out) {
        boolean withCauses = batch.changes().stream().anyMatch(change -> change.cause() != null);
        out.writeByte(withCauses ? CHANGES_WITH_CAUSES : CHANGES);
        out.writeVarLong(batch.sequence()).writeVarLong(batch.tableId());
        out.writeList(batch.changes(), (change, to) -> writeChange(change, withCauses, to));
        batch.through().write(out);
    }

    private static void writeChange(Reply.Change change, boolean withCause, ByteSink out) {
        if (change.timeMillis() != 0 || change.position() == TIMED_CHANGE) {
            out.writeVarLong(TIMED_CHANGE).writeVarLong(change.timeMillis()).writeVarLong(change.diskIndex());
        }
        out.writeVarLong(change.position()).writeBytes(change.key());
        out.writeOptionalBytes(change.oldValue()).writeOptionalBytes(change.newValue());
        if (withCause && change.newValue() == null) {
            out.writeByte(Objects.requireNonNullElse(change.cause(), DeleteCause.UNKNOWN)
                    .ordinal());
        }
    }

    private static Reply.Changes readChanges(ByteSource in, boolean withCauses) {
        return new Reply.Changes(
                in.readVarLong(), in.readVarInt(), in.readList(from -> readChange(from, withCauses)), Version.read(in));
    }

    private static Reply.Change readChange(ByteSource in, boolean withCause) {
        long position = in.readVarLong();
        long timeMillis = 0;
        long diskIndex = 0;
        if (position == TIMED_CHANGE) {
            timeMillis = in.readVarLong();
            diskIndex = in.readVarLong();
            position = in.readVarLong();
        }
        byte[] key = in.readBytes();
        byte[] oldValue = in.readOptionalBytes();
        byte[] newValue = in.readOptionalBytes();
        DeleteCause cause = withCause && newValue == null ? in.readEnum(CAUSES) : null;
        return new Reply.Change(position, key, oldValue, newValue, cause, timeMillis, diskIndex);
    }
}
