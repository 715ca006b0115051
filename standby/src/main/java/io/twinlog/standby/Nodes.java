package io.twinlog.standby;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.site.Holder;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a {@link Link} asks of a site's nodes as their operator. */
public interface Nodes {
    /** Has a site keep the changes of a table that it drops after a version, as it does for a continuous backup. */
    CompletableFuture<?> keepChangesAfter(Twinlog site, Version version);

    CompletableFuture<List<Holder>> seats(Twinlog site);

    /** Whether the node at this address takes no token as it was before the version. */
    CompletableFuture<Boolean> obeysCredentials(Twinlog site, String address, Version version);
}
