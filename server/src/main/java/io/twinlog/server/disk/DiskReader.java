package io.twinlog.server.disk;

import java.util.List;
import java.util.function.Consumer;

/** Fetches from a table store: this node's, or for a read replica that of the node that feeds it. */
public interface DiskReader {
    /** May answer with only some of what is wanted, or none, or never. It does not call back before it returns. */
    void fetch(List<Wanted> wanted, Consumer<List<Found>> done);
}
