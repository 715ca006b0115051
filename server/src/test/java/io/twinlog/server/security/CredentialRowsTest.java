package io.twinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CredentialRowsTest {
    private final Credentials credentials = new Credentials(List.of());
    private final CredentialRows rows = new CredentialRows(credentials::shared);

    @Test
    void aNodeTakesAsManyAsRelease04Served() {
        String hash = Tokens.hash("any");
        IntStream.range(0, 250_000).forEach(number -> add("c" + number, hash, "read:*"));
        assertThat(rows.accepted()).hasSize(250_000);
    }

    @Test
    void aTokenPastTheLimitIsNotCalledRevoked() {
        add("a", Tokens.hash("first"), "read:*");
        String filler = "x".repeat(1 << 20);
        for (long bytes = 0; bytes < CredentialRows.MOST_BYTES; bytes += filler.length()) {
            add("b" + bytes, "", filler);
        }
        add("c", Tokens.hash("last"), "read:*");
        credentials.replace(rows.accepted(), rows.whySomeAreLeftOut());

        credentials.admit("first", () -> {}).close();
        assertThatThrownBy(() -> credentials.admit("last", () -> {})).hasMessageContaining("past their limit");
    }

    private void add(String name, String hash, String rights) {
        byte[] columns = Values.encode(List.of(Value.of(hash), Value.of(rights)));
        rows.add(new StoredRow(
                Keys.encode(List.of(Value.of(name))),
                new ByteSink().writeVarLong(0).toByteArrayWith(columns)));
    }
}
