package io.twinlog.transactions.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.WriteBatch;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lock manager learns late that its registration has ended, so its entries can follow the one that ends it. */
class DiskStateTest {
    private final DiskState state = new DiskState();

    @BeforeEach
    void register() {
        state.load(List.of());
        reset(1);
        apply(new DiskCommand.Register(1));
        assertThat(commits(1)).isTrue();
    }

    @Test
    void aResetEndsTheRegistration() {
        reset(2);
        assertThat(commits(1)).isFalse();

        apply(new DiskCommand.Register(1));
        assertThat(commits(1)).isFalse();

        apply(new DiskCommand.Register(2));
        assertThat(commits(2)).isTrue();
    }

    @Test
    void onlyTheCurrentRegistrationCommitsOrSettles() {
        apply(new DiskCommand.Register(2));
        assertThat(commits(1)).isFalse();
        assertThat(commits(3)).isFalse();

        apply(new DiskCommand.Settle(1, List.of(7L), List.of(), List.of()));
        assertThat(state.outbox()).hasSize(1);

        apply(new DiskCommand.Settle(2, List.of(7L), List.of(), List.of()));
        assertThat(state.outbox()).isEmpty();
    }

    private boolean commits(long registration) {
        CallId call = new CallId(1, state.applied());
        apply(new DiskCommand.Commit(registration, call, new byte[0], null, new byte[0]));
        return state.outcomes().containsKey(call);
    }

    private void apply(DiskCommand command) {
        state.apply(state.applied() + 1, command.encode(), new WriteBatch());
    }

    private void reset(long epoch) {
        state.reset(state.applied() + 1, epoch, new WriteBatch());
    }
}
