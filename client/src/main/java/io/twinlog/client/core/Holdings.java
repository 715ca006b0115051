package io.twinlog.client.core;

/** What a client keeps in memory beside its calls. The clients that a node runs for its HTTP callers share one. */
public record Holdings(Catalog catalog, ChangeRoom changes) {
    public static Holdings ofOneClient() {
        return new Holdings(new Catalog(Long.MAX_VALUE), new UnreadChanges());
    }
}
