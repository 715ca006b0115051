package io.twinlog.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class ToolsMainTest {
    @Test
    void itHasTheTestToolsBesideTheProductsCommands() {
        assertThat(ToolsMain.commandFor().getSubcommands()).containsKeys("server", "simulate", "faults");
    }

    @Test
    void aBadArgumentIsBadInput() {
        String[] arguments = {"simulate", "--seeds", "0"};
        StringWriter err = new StringWriter();
        assertThat(ToolsMain.commandFor(arguments).setErr(new PrintWriter(err)).execute(arguments))
                .isEqualTo(2);
        assertThat(err.toString()).contains("must be at least 1");
    }
}
