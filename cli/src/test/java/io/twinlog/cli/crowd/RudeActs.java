package io.twinlog.cli.crowd;

import static io.twinlog.cli.crowd.LegalActs.anyTable;
import static io.twinlog.cli.crowd.Stock.MEBIBYTE;
import static io.twinlog.cli.crowd.Stock.MEMORY;
import static io.twinlog.cli.crowd.Stock.MOST_ROWS;
import static io.twinlog.cli.crowd.Stock.gets;
import static io.twinlog.client.Columns.with;

import io.twinlog.client.Steps;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Value;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** What callers do that keep to every limit, but stop reading, stop sending or vanish. Each opens one more connection. */
final class RudeActs {
    static final List<Act> ALL = List.of(
            new Act("unread reads", RudeActs::leaveReadsUnread),
            new Act("unread writes", RudeActs::leaveWritesUnread),
            new Act("unread watches", RudeActs::leaveWatchesUnread),
            new Act("unread schemas", RudeActs::leaveSchemasUnread),
            new Act("unread statuses", RudeActs::leaveStatusesUnread),
            new Act("half a frame", RudeActs::sendHalfAFrame),
            new Act("vanish with locks", RudeActs::vanishWithLocks),
            new Act("many programs", RudeActs::prepareMany),
            new Act("confirmations", RudeActs::confirmWithExceptions),
            new Act(
                    "no hello",
                    visit -> visit.dial(visit.any(visit.venue.cluster.seatAddresses()))
                            .getOutputStream()
                            .write(0)),
            new Act("http unread", RudeActs::leaveHttpUnread),
            new Act("http unread watch", visit -> visit.http("GET /v1/watch?table=" + anyTable(visit), "", 0)),
            new Act("http half a body", RudeActs::sendHalfABody));

    private RudeActs() {}

    private static RawCaller attached(Visit visit) throws IOException {
        return visit.raw(visit.venue.lockManagerAddress()).attach(visit.dice.nextLong() | 1);
    }

    private static List<Request> many(int count, IntFunction<Request> request) {
        return IntStream.range(0, count).mapToObj(request).toList();
    }

    private static void leaveReadsUnread(Visit visit) throws IOException {
        RawCaller caller = visit.rawOnAnyNode();
        Steps gets = visit.dice.nextBoolean()
                ? gets(anyTable(visit), "read", visit.upTo(MOST_ROWS))
                : gets(anyTable(visit), "many", visit.upTo(100));
        caller.send(many(visit.upTo(2_000), _ -> caller.read(gets)));
    }

    /** It never confirms a result either. */
    private static void leaveWritesUnread(Visit visit) throws IOException {
        RawCaller caller = attached(visit);
        Steps steps = gets(MEMORY, "read", visit.upTo(MOST_ROWS));
        steps.put(anyTable(visit), with("k", "unread"));
        caller.send(many(visit.upTo(2_000), _ -> caller.run(steps)));
    }

    private static void leaveWatchesUnread(Visit visit) throws IOException {
        RawCaller caller = visit.rawOnAnyNode();
        List<Value> prefix = visit.dice.nextBoolean() ? List.of() : List.of(new Value.Text("k".repeat(8_000)));
        caller.send(many(
                visit.upTo(Limits.WATCHES_PER_CONNECTION),
                _ -> caller.call(new Command.Watch(anyTable(visit), prefix, null))));
    }

    private static void leaveSchemasUnread(Visit visit) throws IOException {
        RawCaller caller = attached(visit);
        caller.send(many(visit.upTo(2_000), _ -> caller.call(new Command.ReadSchema())));
    }

    private static void leaveStatusesUnread(Visit visit) throws IOException {
        RawCaller caller = visit.rawOnAnyNode();
        caller.send(many(visit.upTo(2_000), _ -> caller.call(new Command.Admin("status", "{}"))));
    }

    private static void sendHalfAFrame(Visit visit) throws IOException {
        int length = 1 + visit.upTo(Limits.REQUEST_BYTES);
        visit.rawOnAnyNode()
                .sendBytes(new ByteSink()
                        .writeInt(length)
                        .writeRaw(new byte[visit.dice.nextInt(length)])
                        .toByteArray());
    }

    private static void vanishWithLocks(Visit visit) throws IOException {
        RawCaller caller = attached(visit);
        Steps steps = new Steps();
        IntStream.range(0, visit.upTo(LegalActs.MOST_REPLACED_ROWS))
                .forEach(i -> steps.put(MEMORY, with("k", "shared" + i).and("v", MEBIBYTE)));
        Command.ProgramRef program = new Command.ProgramRef(0, steps.toProgram());
        caller.send(List.of(caller.call(new Command.Part(1, 1, true, Command.Ending.CONTINUE, program, new byte[0]))));
    }

    private static void prepareMany(Visit visit) throws IOException {
        int count = visit.upTo(Limits.PREPARED_PROGRAMS_PER_CONNECTION);
        String rows = visit.dice.nextLong() + "k".repeat(visit.upTo(3_500));
        int steps = visit.upTo(Limits.PREPARED_PROGRAMS_PER_CONNECTION / count);
        visit.rawOnAnyNode()
                .send(many(
                        count,
                        i -> new Request.Prepare(
                                i + 1, gets(MEMORY, rows + i, steps).toProgram())));
    }

    private static void confirmWithExceptions(Visit visit) throws IOException {
        RawCaller caller = attached(visit);
        long[] except =
                LongStream.rangeClosed(1, visit.upTo(Limits.CALLS_IN_FLIGHT)).toArray();
        caller.send(many(visit.upTo(100), i -> new Request.Confirm(100_000L + i, except)));
    }

    private static void leaveHttpUnread(Visit visit) throws IOException {
        String body = LegalActs.largeGetsAsJson(visit);
        visit.http("POST /v1/tx", body, body.length());
    }

    private static void sendHalfABody(Visit visit) throws IOException {
        int length = 1 + visit.upTo(Limits.REQUEST_BYTES - 1);
        visit.http("POST /v1/tx", " ".repeat(visit.dice.nextInt(length)), length);
    }
}
