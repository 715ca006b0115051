package io.twinlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
    @Test
    void anExcerptHoldsTheWholeStackTraceOfACrash(@TempDir Path folder) throws IOException {
        String routine = "12:00:00 INFO all is well\n".repeat(500);
        String crash = "12:00:01 INFO n2 leads\n12:00:01 ERROR The node stops\njava.lang.IllegalStateException: why\n"
                + "\tat a.Class.method(Class.java:1)\n".repeat(40);
        NodeProcess process = new NodeProcess(folder);
        Files.writeString(process.log(), "first\n" + routine + crash + routine + "last\n");

        assertThat(process.logExcerpt()).startsWith("first").contains(crash).endsWith("last");
        assertThat(process.logExcerpt().lines()).hasSizeLessThan(100);
    }
}
