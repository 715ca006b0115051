package io.twinlog.launcher.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** The file as people save it gives the folder that they meant, or an error that names the line. */
class SettingsFileTest {
    private static final String USUAL = "--name n1 --seats n1=127.0.0.1:7001 --http 127.0.0.1:7002 --config ";

    @TempDir
    Path folder;

    private Path dataOf(String text, Charset charset) throws IOException {
        return ServerOptionsTest.parse(USUAL + Files.writeString(folder.resolve("conf"), text, charset))
                .data();
    }

    private Path dataOf(String text) throws IOException {
        return dataOf(text, StandardCharsets.UTF_8);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "data = /srv/tw  # the SSD", "data = /srv/tw\t; the SSD", "data = \"/srv/tw\"",
                        "data = '/srv/tw' # it's fast",
                "\uFEFFdata = /srv/tw\r\n\r\n", "  data\t=\t/srv/tw \u00A0", "data\u00A0=\u00A0/srv/tw\u200B",
                        "; note\rdata=/srv/tw\r"
            })
    void theMeantFolderIsFound(String text) throws IOException {
        assertThat(dataOf(text)).isEqualTo(Path.of("/srv/tw"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "data =",
                "data = # the SSD",
                "data = \"\"",
                "data = /srv/tw#ssd",
                "data = /srv/tw;",
                "data = /srv/tw,",
                "data = /srv/tw // the SSD",
                "data = ~/tw",
                "data = \"$HOME/tw\"",
                "data = /srv/${NAME}",
                "data = \u201C/srv/tw\u201D",
                "data = \"/srv/tw",
                "data = /srv/\u200Btw",
                "data == /srv/tw",
                "data = /srv/tw memory = 4g",
                "data = not/there",
                "insecure ="
            })
    void anUnclearLineIsNamed(String line) {
        assertThatThrownBy(() -> dataOf("# A node.\n" + line)).hasMessageContaining("conf, line 2: ");
    }

    @Test
    void quotesKeepWhatIsBetweenThem() throws IOException {
        assertThat(dataOf("data = \"/srv/disk #2\"")).isEqualTo(Path.of("/srv/disk #2"));
    }

    @Test
    void anotherEncodingMattersOnlyWhereItChangesAValue() throws IOException {
        assertThat(dataOf("data = /srv/tw # f\u00FCr n1", StandardCharsets.ISO_8859_1))
                .isEqualTo(Path.of("/srv/tw"));
        assertThatThrownBy(() -> dataOf("data = /srv/b\u00FCro", StandardCharsets.ISO_8859_1))
                .hasMessageContaining("UTF-8");
        assertThatThrownBy(() -> dataOf("data = /srv/tw", StandardCharsets.UTF_16))
                .hasMessageContaining("UTF-8");
    }

    @Test
    void aFolderWhoseNameHoldsTheCommentIsNotLeftBehind() throws IOException {
        Path misnamed = Files.createDirectory(folder.resolve("tw # the SSD"));
        assertThatThrownBy(() -> dataOf("data = " + misnamed)).hasMessageContaining("line 1: there is a folder named");
    }

    @Test
    void anEmptyFlagIsNotTheWorkingFolder() {
        String[] flags = {"--name=n1", "--seats=n1=127.0.0.1:7001", "--http=127.0.0.1:7002", "--data", ""};
        assertThatThrownBy(() ->
                        CommandLine.populateCommand(new ServerOptions(), flags).toSettings())
                .hasMessageContaining("--data is empty");
    }
}
