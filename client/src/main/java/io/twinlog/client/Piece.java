package io.twinlog.client;

import io.twinlog.client.internal.Statement;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Step;
import java.util.List;

/**
 * Steps of an interactive transaction that travel together.
 *
 * @param steps as the function gave them, branches included
 * @param statement the same as it is sent, perhaps with arguments in place of its literals
 */
record Piece(List<Step> steps, Statement statement, byte[] arguments) {
    static final Piece EMPTY = of(new Steps().prepare(), Arguments.none());

    static Piece of(Prepared program, Arguments arguments) {
        return new Piece(program.program().allSteps(), program.statement, arguments.encode());
    }

    int bytes() {
        return statement.bytes() + arguments.length;
    }

    int argumentCount() {
        int count = 0;
        for (int at = 0; at < arguments.length; at = Values.end(arguments, at)) {
            count++;
        }
        return count;
    }
}
