package io.twinlog.client.internal;

/** What a client keeps in memory beside its calls. The clients that a node runs for its HTTP callers share one. */
public record Holdings(Catalog catalog, ChangeQuota changes, PageQuota pages) {
    /** Definitions of dropped tables are kept up to this many columns in all, which takes a few megabytes. */
    private static final long DROPPED_COLUMNS = 32_768;

    public Holdings(Catalog catalog, ChangeQuota changes) {
        this(catalog, changes, new PageQuota(changes));
    }

    public static Holdings ofOneClient() {
        return new Holdings(new Catalog(DROPPED_COLUMNS), new UnreadChanges());
    }
}
