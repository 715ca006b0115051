package io.twinlog.client;

import io.twinlog.client.internal.Statement;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Fingerprint;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.protocol.wire.EncodedProgram;
import io.twinlog.protocol.wire.ProgramEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes the programs of a client's interactive transactions. An application has few shapes of them, so each shape is
 * prepared like any program that runs often, and a call carries only its values. Safe on any thread.
 */
final class Pieces {
    // Together these leave three quarters of a connection's room for the application's own programs.
    private static final int MOST_SHAPES = 256;
    private static final int MOST_SHAPE_STEPS = 96;
    private static final int MOST_SHAPE_BYTES = 4 << 10;

    /** A piece with what it returned, which is nothing for writes. */
    record Seen(Piece piece, byte[] results) {}

    private record Link(Statement statement, int arguments) {}

    private record Shape(Statement statement, @Nullable ReadAhead readAhead) {}

    private final Map<ByteBuffer, Shape> shapes = new ConcurrentHashMap<>();
    private final Map<List<Link>, Statement> chains = new ConcurrentHashMap<>();

    /** For steps with no branches. Throws a {@link TwinlogException} if they are past a limit. */
    Piece of(List<Step> steps) {
        if (steps.isEmpty()) {
            return Piece.EMPTY;
        }
        ByteSink literals = new ByteSink();
        byte[] shape = steps.size() > MOST_SHAPE_STEPS
                ? null
                : TwinlogException.translating(() -> ProgramEncoder.encodeShape(steps, 0, literals));
        Shape known = shape == null ? null : intern(shape);
        return known != null
                ? new Piece(steps, known.statement, literals.toByteArray(), known.readAhead)
                : new Piece(steps, Prepared.once(new Program(steps)).statement, new byte[0]);
    }

    /** The one statement of a short program, or null if there is no room for it. */
    @Nullable
    Statement kept(Program program) {
        Shape known = intern(ProgramEncoder.encode(program));
        return known == null ? null : known.statement;
    }

    private @Nullable Shape intern(byte[] encoded) {
        Shape known = shapes.get(ByteBuffer.wrap(encoded));
        if (known != null || encoded.length > MOST_SHAPE_BYTES || !hasRoom()) {
            return known;
        }
        return shapes.computeIfAbsent(ByteBuffer.wrap(encoded), bytes -> {
            Program program = EncodedProgram.decode(bytes);
            return new Shape(
                    new Statement(program, true), ReadAhead.suits(program.steps()) ? new ReadAhead(this) : null);
        });
    }

    /** One program that runs the earlier pieces again, checks that each returns the same, and then runs the last. */
    Piece chain(List<Seen> earlier, Piece last) {
        if (earlier.isEmpty()) {
            return last;
        }
        List<Link> links = new ArrayList<>(earlier.size() + 1);
        ByteSink arguments = new ByteSink(256);
        Fingerprint fingerprint = new Fingerprint();
        for (Seen seen : earlier) {
            links.add(new Link(seen.piece.statement(), seen.piece.argumentCount()));
            fingerprint.write(seen.results, seen.results.length, arguments.writeRaw(seen.piece.arguments()));
        }
        links.add(new Link(last.statement(), 0));
        Statement known = chains.get(links);
        return new Piece(
                last.steps(),
                known != null ? known : join(links),
                arguments.writeRaw(last.arguments()).toByteArray());
    }

    private Statement join(List<Link> links) {
        List<Step> steps = new ArrayList<>();
        for (Link link : links) {
            steps.addAll(link.statement.program().steps());
            steps.add(new Step.Check(link.arguments));
        }
        Program program = new Program(steps.subList(0, steps.size() - 1));
        Statement last = links.get(links.size() - 1).statement;
        Statement once = TwinlogException.translating(() -> last.within(program, false));
        boolean kept = hasRoom()
                && once.bytes() <= MOST_SHAPE_BYTES
                && program.allSteps().size() <= MOST_SHAPE_STEPS
                && links.stream().allMatch(link -> link.statement.reused());
        return kept ? chains.computeIfAbsent(links, unused -> last.within(program, true)) : once;
    }

    private boolean hasRoom() {
        return shapes.size() + chains.size() < MOST_SHAPES;
    }
}
