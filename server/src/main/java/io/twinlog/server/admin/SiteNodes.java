package io.twinlog.server.admin;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Version;
import io.twinlog.server.security.Credential;
import io.twinlog.standby.Nodes;
import io.twinlog.transactions.site.Holder;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A link's requests to real nodes. */
public final class SiteNodes implements Nodes {
    private static final long LINKS_FOLLOWER_ID = 1L << 30;

    /** Lists the link among the site's continuous backups. It sets no backup's age. */
    @Override
    public CompletableFuture<?> keepChangesAfter(Twinlog site, Version version) {
        return new Operator(site).reportContinuousBackup(LINKS_FOLLOWER_ID, version, null);
    }

    @Override
    public CompletableFuture<List<Holder>> seats(Twinlog site) {
        return new Operator(site)
                .lockManagerStatus()
                .thenApply(status -> status.seats().stream()
                        .map(seat -> new Holder(seat.name(), seat.address()))
                        .toList());
    }

    /** A node never withholds the root credential. So for that name it agrees only once it has read every change. */
    @Override
    public CompletableFuture<Boolean> obeysCredentials(Twinlog site, String address, Version version) {
        return new Operator(site).obeyCredentials(address, Credential.ROOT, version);
    }
}
