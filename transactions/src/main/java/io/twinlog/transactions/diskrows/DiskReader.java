package io.twinlog.transactions.diskrows;

import java.util.List;
import java.util.function.Consumer;

/** Fetches from a table store: this node's, or for a read replica that of the node that feeds it. */
public interface DiskReader {
    /** The request that a fetch is for. */
    interface Asker {
        boolean isAbandoned();

        /** A fetch stops about here. Its request runs again with what has come, and asks for the rest. */
        default long mostBytes() {
            return 8 << 20;
        }

        /** Credentials take turns at the disk. */
        default String credential() {
            return "";
        }

        /** It holds what it fetched before, so it goes first: else a crowd of long requests all get half way. */
        default boolean hasBegun() {
            return false;
        }

        /** The disk index that it was given at its first fetch. It needs the recent writes after that until it ends. */
        default long firstFetchAfter(long diskIndex) {
            return diskIndex;
        }
    }

    /** May answer with only some of what is wanted, or none, or never. It does not call back before it returns. */
    void fetch(List<FetchRequest> wanted, Asker asker, Consumer<List<FetchResult>> done);

    /** About how long a new fetch would wait before it is begun. */
    long waitNanos();
}
