package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Values;

/** Writes requests as {@link RequestDecoder} reads them. */
public final class RequestEncoder {
    private RequestEncoder() {}

    /** Throws a {@link Failure} if the command cannot be encoded, or is too large to send. */
    public static void check(Command command) {
        ByteSink out = new ByteSink();
        command(command, out);
        Failure.checkLimit(
                command instanceof Command.Site ? 0 : out.size(), Limits.REQUEST_BYTES, "bytes in a request");
    }

    public static void write(Request request, ByteSink out) {
        if (request instanceof Request.Call call) {
            call(call, out);
        } else if (request instanceof Request.Confirm confirm) {
            out.writeByte(Tags.CONFIRM).writeVarLong(confirm.below()).writeVarLong(confirm.except().length);
            for (long sequence : confirm.except()) {
                out.writeVarLong(sequence);
            }
        } else if (request instanceof Request.Hello hello) {
            out.writeByte(Tags.HELLO).writeVarLong(hello.lowestVersion()).writeVarLong(hello.highestVersion());
            out.writeLong(hello.clusterId()).writeString(hello.token());
        } else if (request instanceof Request.Attach attach) {
            out.writeByte(Tags.ATTACH).writeLong(attach.clientId()).writeVarLong(attach.attempt());
        } else if (request instanceof Request.Prepare prepare) {
            out.writeByte(Tags.PREPARE).writeVarLong(prepare.id()).writeBytes(ProgramEncoder.encode(prepare.program()));
        } else if (request instanceof Request.Unwatch unwatch) {
            out.writeByte(Tags.UNWATCH).writeVarLong(unwatch.sequence());
        } else if (request instanceof Request.SentAt sent) {
            out.writeByte(Tags.SENT_AT).writeVarLong(sent.nodeMicros());
        } else if (request instanceof Request.ResultLimit limit) {
            out.writeByte(Tags.RESULT_LIMIT).writeVarLong(limit.bytes());
        } else {
            out.writeByte(request instanceof Request.Goodbye ? Tags.GOODBYE : Tags.PING);
        }
    }

    private static void call(Request.Call call, ByteSink out) {
        out.writeByte(Tags.CALL).writeVarLong(call.sequence()).writeVarLong(call.timeoutMs());
        out.writeVarLong(call.epoch()).writeBoolean(call.firstSent() != null);
        if (call.firstSent() != null) {
            call.firstSent().session().write(out);
            out.writeVarLong(call.firstSent().diskPosition());
        }
        command(call.command(), out);
    }

    private static void command(Command command, ByteSink out) {
        if (command instanceof Command.Run run) {
            program(run.program(), run.arguments(), out.writeByte(Tags.RUN));
        } else if (command instanceof Command.Part part) {
            out.writeByte(Tags.PART).writeVarLong(part.transactionId()).writeVarLong(part.age());
            out.writeBoolean(part.first()).writeByte(part.ending().ordinal());
            program(part.program(), part.arguments(), out);
        } else if (command instanceof Command.Read read) {
            program(read.program(), read.arguments(), out.writeByte(Tags.READ).writeBoolean(read.stale()));
        } else {
            ByteSink body = new ByteSink();
            int tag = plainCommand(command, body);
            Failure.checkLimit(body.size(), Wire.mostCommandBytes(tag), "bytes in a command");
            out.writeByte(tag).writeBytes(body.array(), 0, body.size());
        }
    }

    private static void program(Command.ProgramRef program, byte[] arguments, ByteSink out) {
        if (program.inline() == null) {
            out.writeVarLong(program.preparedId() + 1L);
        } else {
            out.writeByte(0).writeBytes(ProgramEncoder.encode(program.inline()));
        }
        out.writeBytes(arguments);
    }

    /** Writes the body and returns the tag. */
    private static int plainCommand(Command command, ByteSink out) {
        if (command instanceof Command.CreateTable create) {
            create.definition().write(out);
            return Tags.CREATE_TABLE;
        } else if (command instanceof Command.ChangeTable change) {
            change.change().additions().forEach(addition -> Texts.requireWellFormed(addition.initial()));
            change.change().write(out.writeString(change.table()));
            return Tags.CHANGE_TABLE;
        } else if (command instanceof Command.FinishDraft finish) {
            out.writeString(finish.table());
            return Tags.FINISH_DRAFT;
        } else if (command instanceof Command.DropTable drop) {
            out.writeString(drop.table());
            return Tags.DROP_TABLE;
        } else if (command instanceof Command.CreateIndex create) {
            create.definition().write(out.writeString(create.table()));
            return Tags.CREATE_INDEX;
        } else if (command instanceof Command.DropIndex drop) {
            out.writeString(drop.table()).writeString(drop.index());
            return Tags.DROP_INDEX;
        } else if (command instanceof Command.GrantLease grant) {
            if (grant.ttlMs() < 0) {
                throw ErrorCode.BAD_REQUEST.failure("a lease's TTL is negative: " + grant.ttlMs());
            }
            out.writeVarLong(grant.ttlMs());
            return Tags.GRANT_LEASE;
        } else if (command instanceof Command.RenewLease renew) {
            renew.lease().granted().write(out);
            return Tags.RENEW_LEASE;
        } else if (command instanceof Command.EndLease end) {
            end.lease().granted().write(out);
            return Tags.END_LEASE;
        } else if (command instanceof Command.Watch watch) {
            watch.prefix().forEach(Texts::requireWellFormed);
            out.writeString(watch.table()).writeList(watch.prefix(), Values::write);
            out.writeBoolean(watch.after() != null);
            if (watch.after() != null) {
                watch.after().write(out);
            }
            return watch.lastIsStart() ? Tags.WATCH_STARTS_WITH : Tags.WATCH;
        } else if (command instanceof Command.ReadPastTables past) {
            past.at().write(out);
            out.writeList(past.tableIds(), (id, to) -> to.writeVarLong(id));
            out.writeList(past.names(), (name, to) -> to.writeString(name));
            return Tags.READ_PAST_TABLES;
        } else if (command instanceof Command.ReadChanges read) {
            read.prefix().forEach(Texts::requireWellFormed);
            out.writeList(read.tables(), (name, to) -> to.writeString(name)).writeList(read.prefix(), Values::write);
            read.after().write(out);
            read.until().write(out);
            read.seen().write(out);
            if (read.creditBytes() == 0 && !read.isReplay()) {
                return Tags.READ_CHANGES;
            }
            out.writeVarLong(read.creditBytes());
            return read.isReplay() ? Tags.REPLAY_CHANGES : Tags.READ_MANY_CHANGES;
        } else if (command instanceof Command.Admin admin) {
            Texts.requireWellFormed(admin.argument());
            out.writeString(admin.action()).writeString(admin.argument());
            return Tags.ADMIN;
        } else if (command instanceof Command.Site site) {
            out.writeBytes(site.request()).writeBoolean(site.writes());
            return Tags.SITE;
        } else if (command instanceof Command.ReadSchema) {
            return Tags.READ_SCHEMA;
        }
        throw new IllegalArgumentException("no encoding for " + command.getClass());
    }
}
