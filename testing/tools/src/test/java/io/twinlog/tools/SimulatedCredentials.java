package io.twinlog.tools;

import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.client.Columns;
import io.twinlog.protocol.Failure;
import io.twinlog.server.security.CredentialReader;
import io.twinlog.server.security.Credentials;
import io.twinlog.server.security.Tokens;
import io.twinlog.simulation.SimulatedNode.Life;
import io.twinlog.simulation.world.World;
import java.util.List;

/** The server's reader of credentials, in one process of a simulated node. */
final class SimulatedCredentials {
    final Credentials known = new Credentials(List.of());
    final CredentialReader reader;
    private int refreshes;

    SimulatedCredentials(World world, Life life) {
        reader = new CredentialReader(
                life.node(), life.task(), known, life.machine().isReplica());
        keepRefreshing(world, life);
    }

    static Columns row(String name, String token) {
        return Columns.with("name", name).and("hash", Tokens.hash(token)).and("rights", "read:*");
    }

    private void keepRefreshing(World world, Life life) {
        world.after(
                CredentialReader.REFRESH_MILLIS * MILLISECOND,
                () -> life.task().deliver(() -> {
                    refreshes++;
                    reader.refresh();
                    keepRefreshing(world, life);
                }));
    }

    /** A measure of time that stands still while the process is paused. */
    int refreshes() {
        return refreshes;
    }

    boolean takes(String token) {
        try {
            known.admit(token, () -> {}).close();
            return true;
        } catch (Failure refused) {
            return false;
        }
    }

    boolean refusesForGood(String token) {
        try {
            known.admit(token, () -> {}).close();
            return false;
        } catch (Failure refused) {
            return !refused.code().retryable();
        }
    }
}
