package io.twinlog.client;

import io.twinlog.client.internal.Statement;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Steps of an interactive transaction that travel together.
 *
 * @param steps as the function gave them, branches included
 * @param statement the same as it is sent, perhaps with arguments in place of its literals
 * @param readAhead that of its shape, if it is a simple read
 */
record Piece(
        List<Step> steps,
        Statement statement,
        byte[] arguments,
        @Nullable ReadAhead readAhead) {
    static final Piece EMPTY = of(new Steps().prepare(), Arguments.none());

    Piece(List<Step> steps, Statement statement, byte[] arguments) {
        this(steps, statement, arguments, null);
    }

    static Piece of(Prepared program, Arguments arguments) {
        return new Piece(program.program().allSteps(), program.statement, arguments.encode());
    }

    int bytes() {
        return statement.bytes() + arguments.length;
    }

    List<Value> argumentValues() {
        List<Value> values = new ArrayList<>(2);
        for (ByteSource in = new ByteSource(arguments); in.hasRemaining(); ) {
            values.add(Values.read(in));
        }
        return values;
    }

    int argumentCount() {
        int count = 0;
        for (int at = 0; at < arguments.length; at = Values.end(arguments, at)) {
            count++;
        }
        return count;
    }
}
