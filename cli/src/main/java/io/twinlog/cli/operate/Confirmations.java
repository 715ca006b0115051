package io.twinlog.cli.operate;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.admin.SiteStatus;
import io.twinlog.server.security.CredentialReader;
import io.twinlog.standby.Site;
import io.twinlog.standby.StandbyConfirmation;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Tells the {@link Holders} of a change of a credential, and finds out whether they have all put it into effect. */
final class Confirmations {
    private static final Duration PATIENCE = Duration.ofMillis(3L * CredentialReader.GRACE_MILLIS);

    private static final String TO_WAIT_AGAIN = ". To wait again, repeat 'grant', 'retire' or 'revoke'";

    private Confirmations() {}

    /**
     * For an asker who is about to change its own credential. A later refusal shows that these nodes have the change.
     * Any other may never have heard of the asker's token, and still take an older one.
     */
    static Set<String> nodesThatTakeTheAsker(Twinlog db, Map<String, String> addresses, String name) {
        Operator operator = impatient(db);
        return confirming(addresses, address -> operator.obeyCredentials(address, name, Version.ZERO), Set.of());
    }

    /**
     * Throws an {@link IllegalStateException} that names the nodes which have not.
     *
     * @param mayRefuse the nodes whose refusal of the asker counts as a confirmation
     */
    static void await(Twinlog db, Map<String, String> addresses, Set<String> mayRefuse, String name, Version change)
            throws InterruptedException {
        Operator operator = impatient(db);
        await(addresses, address -> operator.obeyCredentials(address, name, change), mayRefuse, PATIENCE);
    }

    static void await(
            Map<String, String> addresses,
            Function<String, CompletableFuture<Boolean>> obeys,
            Set<String> mayRefuse,
            Duration patience)
            throws InterruptedException {
        Map<String, String> awaited = new TreeMap<>(addresses);
        long end = System.nanoTime() + patience.toNanos();
        while (true) {
            awaited.keySet().removeAll(confirming(awaited, obeys, mayRefuse));
            if (awaited.isEmpty()) {
                return;
            } else if (System.nanoTime() - end > 0) {
                throw unconfirmed(String.join(", ", awaited.keySet()));
            }
            Thread.sleep(CredentialReader.REFRESH_MILLIS);
        }
    }

    /**
     * Throws an {@link IllegalStateException} unless a standby has the change in effect too.
     *
     * @param before the lock manager's status from before the change
     */
    static void awaitOtherSite(Twinlog db, NodeStatus before, Version change) {
        SiteStatus site = before.site();
        if (site == null || before.features().level() < FeatureLevel.RELEASE_0_8) {
            return;
        }
        String obstacle = StandbyConfirmation.await(new Site(db), change, PATIENCE)
                // An asker that has taken its own rights away cannot find out, and has no need to without another site.
                .exceptionally(error -> site.otherSite() == null
                        ? ""
                        : "this command cannot find out whether the other site has it: "
                                + TwinlogException.unwrap(error).getMessage()
                                + (refusesTheAsker(error) ? ". Use another token" : ""))
                .join();
        if (!obstacle.isEmpty()) {
            throw new IllegalStateException("the change is in effect at this site, but " + obstacle + TO_WAIT_AGAIN);
        }
    }

    private static Operator impatient(Twinlog db) {
        return new Operator(db.withTimeout(Duration.ofMillis(CredentialReader.GRACE_MILLIS)));
    }

    private static Set<String> confirming(
            Map<String, String> addresses, Function<String, CompletableFuture<Boolean>> obeys, Set<String> mayRefuse) {
        Map<String, CompletableFuture<Boolean>> asked = new TreeMap<>();
        addresses.forEach((node, address) -> asked.put(
                node, obeys.apply(address).exceptionally(error -> mayRefuse.contains(node) && refusesTheAsker(error))));
        asked.values().removeIf(answer -> !answer.join());
        return asked.keySet();
    }

    private static boolean refusesTheAsker(Throwable error) {
        return TwinlogException.unwrap(error) instanceof TwinlogException refusal
                && (refusal.code() == ErrorCode.UNAUTHENTICATED || refusal.code() == ErrorCode.FORBIDDEN);
    }

    private static IllegalStateException unconfirmed(String seats) {
        return new IllegalStateException("the change is committed, but not confirmed by " + seats
                + ". A node that is stopped obeys it when it starts. One that is out of this command's reach, and cut off from the others,"
                + " still serves stale reads under the old credentials, until it is stopped or back in touch, or has been cut off for "
                + CredentialReader.LONGEST_OUT_OF_TOUCH.toMinutes() + " minutes."
                + " If a replica or a former seat no longer runs, say so with 'twinlog credentials forget NODE'"
                + TO_WAIT_AGAIN);
    }
}
