package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.PrintWriter;

/** Runs client commands in this process. */
final class Commands {
    private Commands() {}

    /** Returns its output and its errors. */
    static String run(int exitCode, String words, byte[] input) {
        String[] arguments = (words + " --timeout-ms 60000").split(" ", -1);
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        InputStream realIn = System.in;
        PrintStream realOut = System.out;
        System.setIn(new ByteArrayInputStream(input));
        System.setOut(new PrintStream(printed, true, UTF_8));
        try {
            int ended = Main.commandFor(arguments)
                    .setErr(new PrintWriter(printed, true, UTF_8))
                    .execute(arguments);
            assertThat(ended).as("%s: %s", words, printed.toString(UTF_8)).isEqualTo(exitCode);
            return printed.toString(UTF_8);
        } finally {
            System.setIn(realIn);
            System.setOut(realOut);
        }
    }
}
