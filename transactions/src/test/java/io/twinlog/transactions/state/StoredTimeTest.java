package io.twinlog.transactions.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredTimeTest {
    @Test
    void aTimeWithALeadOverTheWallClocksHasNoWitnesses() {
        ByteSink out = new ByteSink().writeLong(42).writeBoolean(true).writeLong(-7);
        out.writeList(List.of("n2"), (seat, to) -> to.writeString(seat));

        assertThat(StoredTime.read(new ByteSource(out.toByteArray()))).isEqualTo(new StoredTime(42, List.of(), false));
    }

    @Test
    void aTimeStaysUnconfirmedOnDisk() {
        StoredTime time = new StoredTime(42, List.of(new StoredTime.Witness("n1", 1, 2)), true);
        assertThat(StoredTime.read(new ByteSource(time.write(new ByteSink()).toByteArray())))
                .isEqualTo(time);
    }
}
